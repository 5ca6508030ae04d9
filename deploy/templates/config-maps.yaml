apiVersion: v1
kind: ConfigMap
metadata: {name: kvhandoff-settings}
data:
  settings.toml: |
    {{- include "kvhandoff.settings" . | nindent 4 }}
---
apiVersion: v1
kind: ConfigMap
metadata: {name: kvhandoff-trackers}
data:
  KVHANDOFF_TRACKERS: {{ include "kvhandoff.trackers" . | squote }}
  # The same list, for the vLLM connector.
  TRACKERS_JSON: {{ include "kvhandoff.trackers" . | splitList "," | toJson | squote }}
