apiVersion: v1
kind: Service
metadata: {name: kvhandoff-gateway}
spec:
  selector: {app.kubernetes.io/name: kvhandoff, app.kubernetes.io/component: gateway}
  ports:
    - {name: http, port: 8000}
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: kvhandoff-gateway}
spec:
  replicas: 2
  minReadySeconds: 5
  strategy: {rollingUpdate: {maxSurge: 1, maxUnavailable: 0}}
  selector:
    matchLabels: &labels {app.kubernetes.io/name: kvhandoff, app.kubernetes.io/component: gateway}
  template:
    metadata: {labels: *labels}
    spec:
      # Above drain_timeout_ms, which is 30 minutes by default. It exits after its last response.
      terminationGracePeriodSeconds: 1810
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 10001, seccompProfile: {type: RuntimeDefault}}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: *labels}
      containers:
        - name: gateway
          image: kvhandoff
          args:
            - gateway
            - --config=/etc/kvhandoff/settings.toml
            - --log-level=warning
            - --name=$(POD_NAME)
            # A wildcard, so that `kubectl port-forward` reaches it too.
            - --listen-host=0.0.0.0
            - --port=8000
            - --admin-port=8001
          envFrom: [{configMapRef: {name: kvhandoff-trackers}}]
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
          ports:
            - {name: http, containerPort: 8000}
            - {name: admin, containerPort: 8001}
          startupProbe: {httpGet: {path: /healthz, port: admin}, periodSeconds: 2, failureThreshold: 60}
          livenessProbe: {httpGet: {path: /healthz, port: admin}, periodSeconds: 5, timeoutSeconds: 3}
          readinessProbe: {httpGet: {path: /readyz, port: admin}, periodSeconds: 1, timeoutSeconds: 3}
          resources:
            requests: {cpu: "1", memory: 2Gi}
            limits: {memory: 2Gi}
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
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: kvhandoff-gateway}
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {app.kubernetes.io/name: kvhandoff, app.kubernetes.io/component: gateway}
