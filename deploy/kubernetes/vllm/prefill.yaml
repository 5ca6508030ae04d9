---
# Source: kvhandoff/templates/prefill.yaml
apiVersion: apps/v1
kind: Deployment
metadata: {name: kvhandoff-prefill}
spec:
  replicas: 2
  minReadySeconds: 5
  # A rolling update needs no spare GPU.
  strategy: {rollingUpdate: {maxSurge: 0, maxUnavailable: 10%}}
  # A new pod may wait for the drain of an old one, and then load its model.
  progressDeadlineSeconds: 3600
  selector: {matchLabels: {app.kubernetes.io/name: kvhandoff, app.kubernetes.io/component: prefill}}
  template:
    metadata:
      labels: {app.kubernetes.io/name: kvhandoff, app.kubernetes.io/component: prefill}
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
        image: "kvhandoff-vllm"
        args:
          - serve
          - "$(MODEL)"
          - "--served-model-name=$(MODEL)"
          - --host=0.0.0.0
          - --port=8000
          - --shutdown-timeout=1800
          - --kv-transfer-config
          - >-
            {
              "kv_connector": "KvHandoffConnector",
              "kv_connector_extra_config": {
                "admin_port": 8001,
                "api_address": "$(POD_IP):8000",
                "host": "$(NODE_NAME)",
                "listen_host": "$(POD_IP)",
                "name": "$(POD_NAME)",
                "secret_file": "/run/secrets/kvhandoff/secret",
                "trackers": $(TRACKERS_JSON)
              },
              "kv_connector_module_path": "kvhandoff.vllm",
              "kv_role": "kv_producer"
            }
        envFrom: [{configMapRef: {name: kvhandoff-trackers}}]
        env:
          - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
          - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
          - {"name":"MODEL","valueFrom":{"configMapKeyRef":{"key":"MODEL","name":"kvhandoff-model"}}}
          # The gateway forwards each client's key.
          - {name: VLLM_API_KEY, valueFrom: {secretKeyRef: {name: "kvhandoff", key: api-key}}}
        ports:
          - {name: http, containerPort: 8000}
          - {name: readiness, containerPort: 8001}
        startupProbe: {httpGet: {path: /health, port: http}, periodSeconds: 2, failureThreshold: 600}
        livenessProbe: {httpGet: {path: /health, port: http}, periodSeconds: 5, timeoutSeconds: 3}
        readinessProbe: {httpGet: {path: /readyz, port: readiness}, periodSeconds: 1, timeoutSeconds: 3}
        resources: {"limits":{"memory":"24Gi","nvidia.com/gpu":1},"requests":{"cpu":"4","memory":"24Gi"}}
        securityContext:
          allowPrivilegeEscalation: false
          capabilities: {drop: [ALL]}
        volumeMounts:
          - {name: credentials, mountPath: /run/secrets/kvhandoff, readOnly: true}
          - {name: cache, mountPath: /home/vllm}
          - {name: shared-memory, mountPath: /dev/shm}
      volumes:
      - {name: credentials, secret: {secretName: "kvhandoff", defaultMode: 0440}}
      - {name: cache, emptyDir: {}}
      - {name: shared-memory, emptyDir: {medium: Memory}}
