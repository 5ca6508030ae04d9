{{- include "kvhandoff.engineDeployments" (dict "root" . "role" "decode") }}
