---
# Source: kvhandoff/templates/gateways.yaml
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: kvhandoff-gateway}
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector: {matchLabels: {app.kubernetes.io/name: kvhandoff, app.kubernetes.io/component: gateway}}
---
# Source: kvhandoff/templates/gateways.yaml
apiVersion: v1
kind: Service
metadata: {name: kvhandoff-gateway}
spec:
  selector: {app.kubernetes.io/name: kvhandoff, app.kubernetes.io/component: gateway}
  ports:
    - {name: http, port: 8000}
---
# Source: kvhandoff/templates/gateways.yaml
apiVersion: apps/v1
kind: Deployment
metadata: {name: kvhandoff-gateway}
spec:
  replicas: 2
  minReadySeconds: 5
  strategy: {rollingUpdate: {maxSurge: 25%, maxUnavailable: 0}}
  selector: {matchLabels: {app.kubernetes.io/name: kvhandoff, app.kubernetes.io/component: gateway}}
  template:
    metadata:
      labels: {app.kubernetes.io/name: kvhandoff, app.kubernetes.io/component: gateway}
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
          labelSelector: {matchLabels: {app.kubernetes.io/name: kvhandoff, app.kubernetes.io/component: gateway}}
      containers:
      - name: gateway
        image: "kvhandoff"
        args:
          - "gateway"
          - "--config=/etc/kvhandoff/settings.toml"
          - "--log-level=warning"
          - "--name=$(POD_NAME)"
          - "--listen-host=0.0.0.0"
          - "--port=8000"
          - "--admin-port=8001"
        envFrom: [{configMapRef: {name: kvhandoff-trackers}}]
        env:
          - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
          - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
        ports:
          - {"containerPort":8001,"name":"admin"}
          - {"containerPort":8000,"name":"http"}
        startupProbe: {httpGet: {path: /healthz, port: admin}, periodSeconds: 2, failureThreshold: 60}
        livenessProbe: {httpGet: {path: /healthz, port: admin}, periodSeconds: 5, timeoutSeconds: 3}
        readinessProbe: {httpGet: {path: /readyz, port: admin}, periodSeconds: 1, timeoutSeconds: 3}
        resources: {"limits":{"memory":"6Gi"},"requests":{"cpu":"2","memory":"6Gi"}}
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
