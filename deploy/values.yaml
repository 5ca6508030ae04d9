# docs/kubernetes.md explains these values. A namespace holds one release.

# The engines: vllm, or fake for the fake model.
backend: vllm
image: kvhandoff
vllmImage: kvhandoff-vllm
imagePullSecrets: []
# An existing Secret with the keys `secret` and `api-key`.
secretName: kvhandoff
# The longest answer that a drain must not cut, up to 3600. A pod exits as soon as its requests end
# or move.
drainSeconds: 1800
# Keys of docs/cli.md, for the trackers, the gateways and the fake model.
settings:
  ranks_per_pod: 2
  # Raise it with the gateways' CPU request. Without it, a gateway counts its machine's CPUs.
  gateway_threads: 2

# Each key names one model's Deployments. Without any, the chart serves Qwen/Qwen2.5-0.5B-Instruct.
models: {}
#   default:
#     # What `vllm serve` loads: a name on the model hub, or a path under /models.
#     path: /models/chat
#     # The `model` of a request. It defaults to `path`.
#     servedName: chat
#     # A volume source to mount at /models.
#     volume: {persistentVolumeClaim: {claimName: weights}}
#     # They override `engines` for this model.
#     prefill: {}
#     decode: {}

engines:
  # `prefill` and `decode` override these.
  common:
    replicas: 2
    # Further arguments, such as --tensor-parallel-size=8. A list replaces the one that it overrides.
    args: []
    env: []
    # Further settings of docs/vllm-connector.md.
    connector: {}
    # They override `defaultResources`.
    resources: {}
    nodeSelector: {}
    tolerations: []
    podAnnotations: {}
    # How many pods an update or an eviction takes at once. It is never less than one.
    maxUnavailable: 10%
    autoscaling:
      # It needs KEDA, and a Prometheus that scrapes the gateways.
      enabled: false
      minReplicas: 2
      maxReplicas: 16
      # With vLLM, the data-parallel size of one pod.
      instancesPerPod: 1
      scaleDownDelaySeconds: 600
  prefill: {}
  decode: {}
  defaultResources:
    vllm:
      requests: {cpu: "4", memory: 24Gi}
      limits: {memory: 24Gi, nvidia.com/gpu: 1}
    fake:
      requests: {cpu: "3", memory: 8Gi}
      limits: {memory: 8Gi}

gateways:
  replicas: 2
  args: []
  env: []
  # The memory covers the 3 GiB of request bodies that a gateway accepts, and their parsing.
  resources:
    requests: {cpu: "2", memory: 6Gi}
    limits: {memory: 6Gi}
  nodeSelector: {}
  tolerations: []
  podAnnotations: {}

trackers:
  # Groups of three. A change needs a new fleet.
  groupCount: 1
  args: []
  env: []
  resources:
    requests: {cpu: "1", memory: 512Mi}
    limits: {memory: 512Mi}
  nodeSelector: {}
  tolerations: []
  podAnnotations: {}

rdma:
  # The resource of an RDMA device plugin, such as rdma/hca. If it is empty, payload uses TCP.
  resourceName: ""

monitoring:
  # PodMonitors, a PrometheusRule and a dashboard's ConfigMap. They need the Prometheus Operator.
  enabled: false
  # The labels by which your Prometheus selects them.
  labels: {}
  prometheus:
    url: http://prometheus-operated.monitoring:9090
    # The NetworkPolicy admits these pods to vLLM's API port.
    namespace: monitoring
    # Without labels, those are the pods with app.kubernetes.io/name=prometheus.
    podLabels: {}
