{{- if eq .Values.backend "vllm" }}
# The instances accept the API key of the gateways' clients, and some of vLLM's routes need no key.
# A client that reached an instance could set kv_transfer_params, and make it connect to any address.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata: {name: kvhandoff-engines}
spec:
  podSelector:
    matchLabels: {app.kubernetes.io/name: kvhandoff}
    matchExpressions:
      - key: app.kubernetes.io/component
        operator: In
        values: {{ include "kvhandoff.engineComponents" (dict "root" . "roles" (list "prefill" "decode")) }}
  policyTypes: [Ingress]
  ingress:
    - from:
        - podSelector: {matchLabels: {app.kubernetes.io/name: kvhandoff}}
    # vLLM serves /metrics on its API port.
    - from:
        - namespaceSelector: {matchLabels: {kubernetes.io/metadata.name: {{ toJson .Values.monitoring.prometheus.namespace }}}}
          podSelector: {matchLabels: {{ .Values.monitoring.prometheus.podLabels | default (dict "app.kubernetes.io/name" "prometheus") | toJson }}}
      ports:
        - {port: http}
{{- end }}
