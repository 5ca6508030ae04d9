apiVersion: apps/v1
kind: Deployment
metadata: {name: kvhandoff-prefill}
spec:
  replicas: 2
  minReadySeconds: 5
  strategy: {rollingUpdate: {maxSurge: 1, maxUnavailable: 0}}
  selector:
    matchLabels: &labels {app.kubernetes.io/name: kvhandoff, app.kubernetes.io/component: prefill}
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
        - name: prefill
          image: kvhandoff
          args:
            - prefill
            - --config=/etc/kvhandoff/settings.toml
            - --log-level=warning
            # The failure domain: this pod, and the machine that it shares with other pods.
            - --pod=$(POD_NAME)
            - --host=$(NODE_NAME)
            - --listen-host=$(POD_IP)
            - --base-port=7100
          envFrom: [{configMapRef: {name: kvhandoff-trackers}}]
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
          ports:
            # One entry for each of ranks_per_pod: rank r has the admin port 7102 + 3r.
            - {name: admin-0, containerPort: 7102}
            - {name: admin-1, containerPort: 7105}
          startupProbe: {httpGet: {path: /healthz, port: admin-0}, periodSeconds: 2, failureThreshold: 60}
          livenessProbe: {httpGet: {path: /healthz, port: admin-0}, periodSeconds: 5, timeoutSeconds: 3}
          readinessProbe: {httpGet: {path: /readyz, port: admin-0}, periodSeconds: 1, timeoutSeconds: 3}
          resources:
            requests: {cpu: "3", memory: 8Gi}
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
