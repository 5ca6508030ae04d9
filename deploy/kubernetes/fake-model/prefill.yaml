---
# Source: kvhandoff/templates/prefill.yaml
apiVersion: apps/v1
kind: Deployment
metadata: {name: kvhandoff-prefill}
spec:
  replicas: 2
  minReadySeconds: 5
  strategy: {rollingUpdate: {maxSurge: 10%, maxUnavailable: 0}}
  # A new pod may wait for the drain of an old one, and then load its model.
  progressDeadlineSeconds: 3600
  selector: {matchLabels: {app.kubernetes.io/name: kvhandoff, app.kubernetes.io/component: prefill}}
  template:
    metadata:
      labels: {app.kubernetes.io/name: kvhandoff, app.kubernetes.io/component: prefill}
      annotations: {"checksum/settings":"6170ef3ef7a7cd40"}
    spec:
      terminationGracePeriodSeconds: 1810
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        # A chown of a shared model volume stops the instances that are loading from it.
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          nodeTaintsPolicy: Honor
          labelSelector: {matchLabels: {app.kubernetes.io/name: kvhandoff, app.kubernetes.io/component: prefill}}
      containers:
      - name: prefill
        image: "kvhandoff"
        args:
          - "prefill"
          - "--config=/etc/kvhandoff/settings.toml"
          - "--log-level=warning"
          - "--pod=$(POD_NAME)"
          - "--host=$(NODE_NAME)"
          - "--base-port=7100"
          - "--listen-host=$(POD_IP)"
        envFrom: [{configMapRef: {name: kvhandoff-trackers}}]
        env:
          - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
          - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
        ports:
          - {"containerPort":7102,"name":"admin-0"}
          - {"containerPort":7105,"name":"admin-1"}
        startupProbe: {httpGet: {path: /healthz, port: admin-0}, periodSeconds: 2, failureThreshold: 60}
        livenessProbe: {httpGet: {path: /healthz, port: admin-0}, periodSeconds: 5, timeoutSeconds: 3}
        readinessProbe: {httpGet: {path: /readyz, port: admin-0}, periodSeconds: 1, timeoutSeconds: 3}
        resources: {"limits":{"memory":"8Gi"},"requests":{"cpu":"3","memory":"8Gi"}}
        securityContext:
          allowPrivilegeEscalation: false
          capabilities: {drop: [ALL]}
          readOnlyRootFilesystem: true
        volumeMounts:
          - {name: credentials, mountPath: /run/secrets/kvhandoff, readOnly: true}
          - {name: settings, mountPath: /etc/kvhandoff, readOnly: true}
      volumes:
      - {name: credentials, secret: {secretName: "kvhandoff", defaultMode: 0440}}
      - {name: settings, configMap: {name: kvhandoff-settings}}
