{{- $isFake := eq .Values.backend "fake" }}
{{- $fakeModel := .Values.settings.models | default "fake-model" | splitList "," | first }}
{{- /* A striped pod is one instance. */}}
{{- $fakePrefillInstances := eq (toString .Values.settings.sharding) "striped" | ternary 1 .Values.settings.ranks_per_pod }}
{{- range include "kvhandoff.engines" . | fromJsonArray }}
{{- if .autoscaling.enabled }}
---
apiVersion: keda.sh/v1alpha1
kind: ScaledObject
metadata: {name: kvhandoff-{{ .component }}}
spec:
  scaleTargetRef: {name: kvhandoff-{{ .component }}}
  minReplicaCount: {{ .autoscaling.minReplicas }}
  maxReplicaCount: {{ .autoscaling.maxReplicas }}
  advanced:
    horizontalPodAutoscalerConfig:
      behavior:
        scaleDown:
          stabilizationWindowSeconds: {{ .autoscaling.scaleDownDelaySeconds }}
          policies: [{type: Percent, value: 10, periodSeconds: 60}]
  triggers:
    # The replica count becomes the query's result divided by the threshold.
    - type: prometheus
      metricType: AverageValue
      metadata:
        serverAddress: {{ toJson $.Values.monitoring.prometheus.url }}
        query: {{ printf "max(kvhandoff_required_instances{namespace=%q,role=%q,model=%q})" $.Release.Namespace .role ($isFake | ternary $fakeModel .model.servedName) | toJson }}
        threshold: "{{ and $isFake (eq .role "prefill") | ternary $fakePrefillInstances .autoscaling.instancesPerPod }}"
        # Without a result, the count stays instead of falling to the minimum.
        ignoreNullValues: "false"
{{- end }}
{{- end }}
