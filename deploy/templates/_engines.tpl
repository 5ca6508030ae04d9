{{/*
A JSON list with the merged values of each model's two roles. Each item also has `role`,
`component` and `model`. Selectors must not overlap, so each has its own component.
*/}}
{{- define "kvhandoff.engines" -}}
{{- $engines := list }}
{{- $defaults := .Values.engines }}
{{- /* Helm would add a default model of values.yaml to the user's. */}}
{{- $models := .Values.models | default (dict "default" (dict "path" "Qwen/Qwen2.5-0.5B-Instruct")) }}
{{- range $key, $model := $models }}
{{- if and (eq $.Values.backend "fake") (ne $key "default") }}
{{- fail (printf "models.%s needs backend=vllm; the fake model has only models.default" $key) }}
{{- end }}
{{- $model = merge (deepCopy $model) (dict "servedName" $model.path) }}
{{- range $role := list "prefill" "decode" }}
{{- $values := dict "resources" (get $defaults.defaultResources $.Values.backend | deepCopy) }}
{{- range list $defaults.common (get $defaults $role) (get $model $role | default dict) }}
{{- $values = mergeOverwrite $values (deepCopy .) }}
{{- end }}
{{- with $.Values.rdma.resourceName }}
{{- $values = merge $values (dict "resources" (dict "limits" (dict . 1))) }}
{{- end }}
{{- $component := eq $key "default" | ternary $role (printf "%s-%s" $role $key) }}
{{- $engines = append $engines (merge $values (dict "role" $role "component" $component "model" $model)) }}
{{- end }}
{{- end }}
{{- toJson $engines }}
{{- end }}

{{/* A JSON list of components. It takes `root` and `roles`. */}}
{{- define "kvhandoff.engineComponents" -}}
{{- $components := list }}
{{- range include "kvhandoff.engines" .root | fromJsonArray }}
{{- if has .role $.roles }}{{ $components = append $components .component }}{{ end }}
{{- end }}
{{- toJson $components }}
{{- end }}

{{/* The containers and volumes of a fake engine. It takes `root` and the engine's `values`. */}}
{{- define "kvhandoff.fakeEngine" -}}
{{- $args := list "--name=$(POD_NAME)" "--port=7200" "--admin-port=7201" }}
{{- $ports := list (dict "name" "admin" "containerPort" 7201) (dict "name" "agent" "containerPort" 7200) }}
{{- if eq .values.role "prefill" }}
{{- $args = list "--pod=$(POD_NAME)" "--host=$(NODE_NAME)" "--base-port=7100" }}
{{- $ports = list }}
{{- range until (int .root.Values.settings.ranks_per_pod) }}
{{- $ports = append $ports (dict "name" (printf "admin-%d" .) "containerPort" (add 7102 (mul 3 .))) }}
{{- end }}
{{- end }}
{{- $args = append $args "--listen-host=$(POD_IP)" }}
{{- if .root.Values.rdma.resourceName }}{{ $args = append $args "--transport=rdma" }}{{ end }}
{{- include "kvhandoff.program" (merge (dict "role" .values.role "args" $args "ports" $ports) .) }}
{{- end }}

{{/* The same for vLLM. */}}
{{- define "kvhandoff.vllmEngine" -}}
{{- $model := .values.model }}
{{- $secretName := .root.Values.secretName }}
{{- $options := dict "name" "$(POD_NAME)" "host" "$(NODE_NAME)" "listen_host" "$(POD_IP)" "api_address" "$(POD_IP):8000"
      "admin_port" 8001 "trackers" "$(TRACKERS_JSON)" "secret_file" "/run/secrets/kvhandoff/secret" }}
{{- if .root.Values.rdma.resourceName }}{{ $_ := set $options "transport" "rdma" }}{{ end }}
{{- $config := dict "kv_connector" "KvHandoffConnector" "kv_connector_module_path" "kvhandoff.vllm" "kv_role" "kv_producer"
      "kv_connector_extra_config" (mergeOverwrite $options .values.connector) }}
{{- if eq .values.role "decode" }}
{{- $_ := mergeOverwrite $config (dict "kv_role" "kv_consumer" "kv_load_failure_policy" "recompute") }}
{{- end -}}
containers:
- name: {{ .values.role }}
  image: {{ toJson .root.Values.vllmImage }}
  args:
    - serve
    - {{ toJson $model.path }}
    - {{ printf "--served-model-name=%s" $model.servedName | toJson }}
    - --host=0.0.0.0
    - --port=8000
    - --shutdown-timeout={{ int .root.Values.drainSeconds }}
  {{- include "kvhandoff.items" .values.args }}
    - --kv-transfer-config
    - >-
      {{- toPrettyJson $config | replace "\"$(TRACKERS_JSON)\"" "$(TRACKERS_JSON)" | nindent 6 }}
  {{- include "kvhandoff.environment" .values.env }}
    # The gateway forwards each client's key.
    - {name: VLLM_API_KEY, valueFrom: {secretKeyRef: {name: {{ toJson $secretName }}, key: api-key}}}
  ports:
    - {name: http, containerPort: 8000}
    - {name: readiness, containerPort: 8001}
  startupProbe: {httpGet: {path: /health, port: http}, periodSeconds: 2, failureThreshold: 600}
  livenessProbe: {httpGet: {path: /health, port: http}, periodSeconds: 5, timeoutSeconds: 3}
  readinessProbe: {httpGet: {path: /readyz, port: readiness}, periodSeconds: 1, timeoutSeconds: 3}
  resources: {{ toJson .values.resources }}
  securityContext:
    allowPrivilegeEscalation: false
    capabilities: {drop: [ALL]}
  volumeMounts:
    - {name: credentials, mountPath: /run/secrets/kvhandoff, readOnly: true}
    - {name: cache, mountPath: /home/vllm}
    - {name: shared-memory, mountPath: /dev/shm}
    {{- if $model.volume }}
    - {name: models, mountPath: /models, readOnly: true}
    {{- end }}
volumes:
- {name: credentials, secret: {secretName: {{ toJson $secretName }}, defaultMode: 0440}}
- {name: cache, emptyDir: {}}
- {name: shared-memory, emptyDir: {medium: Memory}}
{{- with $model.volume }}
- {{ merge (dict "name" "models") . | toJson }}
{{- end }}
{{- end }}

{{/*
The running replica count of an autoscaled Deployment, or nothing if the manifest can omit it. A
count in the manifest is stale in a rollback, but Kubernetes resets a removed one to 1. So once a
manifest has had a count, it stays until server-side apply has given the field to the autoscaler.
It takes `root` and `component`.
*/}}
{{- define "kvhandoff.retainedReplicas" -}}
{{- $namespace := .root.Release.Namespace }}
{{- $name := printf "kvhandoff-%s" .component }}
{{- with lookup "apps/v1" "Deployment" $namespace $name }}
{{- $hasCount := or (hasKey (.metadata.annotations | default dict) "kvhandoff/retains-replicas")
      (not (lookup "keda.sh/v1alpha1" "ScaledObject" $namespace $name)) }}
{{- range .metadata.managedFields }}
{{- if and (eq .manager "helm") (eq .operation "Apply") }}
{{- $hasCount = hasKey (index .fieldsV1 "f:spec") "f:replicas" }}
{{- end }}
{{- end }}
{{- if $hasCount }}{{ .spec.replicas }}{{ end }}
{{- end }}
{{- end }}

{{/* One Deployment for each model. It takes `root` and `role`. */}}
{{- define "kvhandoff.engineDeployments" -}}
{{- $root := .root }}
{{- $isFake := eq $root.Values.backend "fake" }}
{{- range include "kvhandoff.engines" $root | fromJsonArray }}
{{- if eq .role $.role }}
{{- $arguments := dict "root" $root "component" .component "values" . "readsSettings" $isFake }}
{{- $retainedReplicas := and .autoscaling.enabled (include "kvhandoff.retainedReplicas" $arguments) }}
---
apiVersion: apps/v1
kind: Deployment
{{- if $retainedReplicas }}
metadata: {name: kvhandoff-{{ .component }}, annotations: {kvhandoff/retains-replicas: "true"}}
{{- else }}
metadata: {name: kvhandoff-{{ .component }}}
{{- end }}
spec:
  {{- if or $retainedReplicas (not .autoscaling.enabled) }}
  replicas: {{ $retainedReplicas | default .replicas }}
  {{- end }}
  minReadySeconds: 5
  {{- if $isFake }}
  strategy: {rollingUpdate: {maxSurge: {{ .maxUnavailable }}, maxUnavailable: 0}}
  {{- else }}
  # A rolling update needs no spare GPU.
  strategy: {rollingUpdate: {maxSurge: 0, maxUnavailable: {{ .maxUnavailable }}}}
  {{- end }}
  # A new pod may wait for the drain of an old one, and then load its model.
  progressDeadlineSeconds: {{ add $root.Values.drainSeconds 1800 }}
  selector: {matchLabels: {{ include "kvhandoff.labels" .component }}}
  template:
    {{- include "kvhandoff.podTemplate" $arguments | nindent 4 }}
      {{- include (printf "kvhandoff.%sEngine" $root.Values.backend) $arguments | nindent 6 }}
{{- end }}
{{- end }}
{{- end }}
