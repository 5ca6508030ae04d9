apiVersion: apps/v1
kind: Deployment
metadata: {name: kvhandoff-decode}
spec:
  replicas: 2
  minReadySeconds: 5
  # A rolling update needs no spare GPU.
  strategy: {rollingUpdate: {maxSurge: 0, maxUnavailable: 1}}
  progressDeadlineSeconds: 1800
  selector:
    matchLabels: &labels {app.kubernetes.io/name: kvhandoff, app.kubernetes.io/component: decode}
  template:
    metadata: {labels: *labels}
    spec:
      # Above --shutdown-timeout.
      terminationGracePeriodSeconds: 40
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
          labelSelector: {matchLabels: *labels}
      containers:
        - name: decode
          image: kvhandoff-vllm
          args:
            - serve
            - $(MODEL)
            - --host=0.0.0.0
            - --port=8000
            - --shutdown-timeout=30
            - --kv-transfer-config
            - >-
              {"kv_connector": "KvHandoffConnector", "kv_connector_module_path": "kvhandoff.vllm",
              "kv_role": "kv_consumer", "kv_load_failure_policy": "recompute",
              "kv_connector_extra_config": {"name": "$(POD_NAME)", "host": "$(NODE_NAME)",
              "listen_host": "$(POD_IP)", "api_address": "$(POD_IP):8000", "admin_port": 8001,
              "trackers": $(TRACKERS_JSON), "secret_file": "/run/secrets/kvhandoff/secret"}}
          envFrom: [{configMapRef: {name: kvhandoff-trackers}}]
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: MODEL, valueFrom: {configMapKeyRef: {name: kvhandoff-model, key: MODEL}}}
            # The gateway forwards each client's key.
            - {name: VLLM_API_KEY, valueFrom: {secretKeyRef: {name: kvhandoff, key: api-key}}}
          ports:
            - {name: http, containerPort: 8000}
            - {name: readiness, containerPort: 8001}
          startupProbe: {httpGet: {path: /health, port: http}, periodSeconds: 2, failureThreshold: 600}
          livenessProbe: {httpGet: {path: /health, port: http}, periodSeconds: 5, timeoutSeconds: 3}
          readinessProbe: {httpGet: {path: /readyz, port: readiness}, periodSeconds: 1, timeoutSeconds: 3}
          resources:
            requests: {cpu: "4", memory: 24Gi}
            limits: {memory: 24Gi, nvidia.com/gpu: 1}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: credentials, mountPath: /run/secrets/kvhandoff, readOnly: true}
            - {name: cache, mountPath: /home/vllm}
            - {name: shared-memory, mountPath: /dev/shm}
      volumes:
        - {name: credentials, secret: {secretName: kvhandoff, defaultMode: 0440}}
        - {name: cache, emptyDir: {}}
        - {name: shared-memory, emptyDir: {medium: Memory}}
