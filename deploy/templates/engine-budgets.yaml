{{- range include "kvhandoff.engines" . | fromJsonArray }}
---
{{ include "kvhandoff.disruptionBudget" . }}
{{- end }}
