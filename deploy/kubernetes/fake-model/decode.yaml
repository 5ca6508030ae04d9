apiVersion: apps/v1
kind: Deployment
metadata: {name: kvhandoff-decode}
spec:
  replicas: 2
  minReadySeconds: 5
  strategy: {rollingUpdate: {maxSurge: 1, maxUnavailable: 0}}
  selector:
    matchLabels: &labels {app.kubernetes.io/name: kvhandoff, app.kubernetes.io/component: decode}
  template:
    metadata: {labels: *labels}
    spec:
      # Above drain_timeout_ms, which is 30 s by default.
      terminationGracePeriodSeconds: 40
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 10001, seccompProfile: {type: RuntimeDefault}}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: *labels}
      containers:
        - name: decode
          image: kvhandoff
          args:
            - decode
            - --config=/etc/kvhandoff/settings.toml
            - --log-level=warning
            - --name=$(POD_NAME)
            - --listen-host=$(POD_IP)
            - --port=7200
            - --admin-port=7201
          envFrom: [{configMapRef: {name: kvhandoff-trackers}}]
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
          ports:
            - {name: agent, containerPort: 7200}
            - {name: admin, containerPort: 7201}
          startupProbe: {httpGet: {path: /healthz, port: admin}, periodSeconds: 2, failureThreshold: 60}
          livenessProbe: {httpGet: {path: /healthz, port: admin}, periodSeconds: 5, timeoutSeconds: 3}
          readinessProbe: {httpGet: {path: /readyz, port: admin}, periodSeconds: 1, timeoutSeconds: 3}
          resources:
            requests: {cpu: "2", memory: 8Gi}
            limits: {memory: 8Gi}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
            readOnlyRootFilesystem: true
          volumeMounts:
            - {name: credentials, mountPath: /run/secrets/kvhandoff, readOnly: true}
            - {name: settings, mountPath: /etc/kvhandoff, readOnly: true}
      volumes:
        - {name: credentials, secret: {secretName: kvhandoff, defaultMode: 0440}}
        - {name: settings, configMap: {name: kvhandoff-settings}}
