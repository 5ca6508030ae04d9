{{- include "kvhandoff.engineDeployments" (dict "root" . "role" "prefill") }}
