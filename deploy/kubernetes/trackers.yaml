---
# Source: kvhandoff/templates/trackers.yaml
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: kvhandoff-tracker}
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector: {matchLabels: {app.kubernetes.io/name: kvhandoff, app.kubernetes.io/component: tracker}}
---
# Source: kvhandoff/templates/trackers.yaml
# Gives each tracker a DNS name that follows it to a new address.
apiVersion: v1
kind: Service
metadata: {name: kvhandoff-tracker}
spec:
  clusterIP: None
  # A tracker becomes ready only after other nodes have connected to it.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: kvhandoff, app.kubernetes.io/component: tracker}
  ports:
    - {name: tracker, port: 7000}
    - {name: admin, port: 7001}
---
# Source: kvhandoff/templates/trackers.yaml
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: kvhandoff-tracker}
spec:
  serviceName: kvhandoff-tracker
  replicas: 3
  podManagementPolicy: Parallel
  # Above the 30 s for which cluster DNS may return a replaced tracker's old address.
  minReadySeconds: 40
  selector: {matchLabels: {app.kubernetes.io/name: kvhandoff, app.kubernetes.io/component: tracker}}
  template:
    metadata:
      labels: {app.kubernetes.io/name: kvhandoff, app.kubernetes.io/component: tracker}
      annotations: {"checksum/settings":"6170ef3ef7a7cd40"}
    spec:
      terminationGracePeriodSeconds: 10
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
          whenUnsatisfiable: DoNotSchedule
          nodeTaintsPolicy: Honor
          labelSelector: {matchLabels: {app.kubernetes.io/name: kvhandoff, app.kubernetes.io/component: tracker}}
      containers:
      - name: tracker
        image: "kvhandoff"
        args:
          - "tracker"
          - "--config=/etc/kvhandoff/settings.toml"
          - "--log-level=warning"
          - "--name=$(POD_NAME)"
          - "--listen-host=$(POD_IP)"
          - "--port=7000"
          - "--admin-port=7001"
        envFrom: [{configMapRef: {name: kvhandoff-trackers}}]
        env:
          - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
          - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
        ports:
          - {"containerPort":7001,"name":"admin"}
          - {"containerPort":7000,"name":"tracker"}
        startupProbe: {httpGet: {path: /healthz, port: admin}, periodSeconds: 2, failureThreshold: 60}
        livenessProbe: {httpGet: {path: /healthz, port: admin}, periodSeconds: 5, timeoutSeconds: 3}
        readinessProbe: {httpGet: {path: /readyz, port: admin}, periodSeconds: 1, timeoutSeconds: 3}
        resources: {"limits":{"memory":"512Mi"},"requests":{"cpu":"1","memory":"512Mi"}}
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

