{{/* The labels that select the pods of the component `.`. */}}
{{- define "kvhandoff.labels" -}}
{app.kubernetes.io/name: kvhandoff, app.kubernetes.io/component: {{ . }}}
{{- end }}

{{/* A JSON list with the component of each tracker group. */}}
{{- define "kvhandoff.trackerComponents" -}}
{{- $components := list "tracker" }}
{{- range untilStep 2 (add1 .Values.trackers.groupCount | int) 1 }}
{{- $components = append $components (printf "tracker-g%d" .) }}
{{- end }}
{{- toJson $components }}
{{- end }}

{{/* The list of --trackers. */}}
{{- define "kvhandoff.trackers" -}}
{{- $addresses := list }}
{{- $components := include "kvhandoff.trackerComponents" . | fromJsonArray }}
{{- range $groupIndex, $component := $components }}
{{- $suffix := gt (len $components) 1 | ternary (printf "/%d" (add1 $groupIndex)) "" }}
{{- range until 3 }}
{{- $addresses = append $addresses (printf "kvhandoff-%s-%d.kvhandoff-%s:7000%s" $component . $component $suffix) }}
{{- end }}
{{- end }}
{{- join "," $addresses }}
{{- end }}

{{- define "kvhandoff.settings" -}}
# The settings of every role. docs/cli.md lists the keys.
secret_file = "/run/secrets/kvhandoff/secret"
api_key_file = "/run/secrets/kvhandoff/api-key"
drain_timeout_ms = {{ mul .Values.drainSeconds 1000 }}
{{- range $key, $value := .Values.settings }}
{{- /* YAML reads the choices `on` and `off` as booleans. */}}
{{- if kindIs "bool" $value }}{{ $value = $value | ternary "on" "off" }}{{ end }}
{{ $key }} = {{ toJson $value }}
{{- end }}
{{- end }}

{{/*
A pod template up to its containers. It takes `root`, `component`, the role's `values`,
`readsSettings`, and optionally `graceSeconds` and `mustSpread`.
*/}}
{{- define "kvhandoff.podTemplate" -}}
{{- $annotations := .values.podAnnotations | default dict | deepCopy }}
{{- if .readsSettings }}
{{- $_ := set $annotations "checksum/settings" (include "kvhandoff.settings" .root | sha256sum | trunc 16) }}
{{- end -}}
metadata:
  labels: {{ include "kvhandoff.labels" .component }}
  {{- with $annotations }}
  annotations: {{ toJson . }}
  {{- end }}
spec:
  terminationGracePeriodSeconds: {{ .graceSeconds | default (add .root.Values.drainSeconds 10) }}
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
      whenUnsatisfiable: {{ .mustSpread | default false | ternary "DoNotSchedule" "ScheduleAnyway" }}
      nodeTaintsPolicy: Honor
      labelSelector: {matchLabels: {{ include "kvhandoff.labels" .component }}}
  {{- range $key, $value := dict "nodeSelector" .values.nodeSelector "tolerations" .values.tolerations "imagePullSecrets" .root.Values.imagePullSecrets }}
  {{- if $value }}
  {{ $key }}: {{ toJson $value }}
  {{- end }}
  {{- end }}
{{- end }}

{{/* The items of the list `.`, to continue a block list. */}}
{{- define "kvhandoff.items" -}}
{{- range . }}
    - {{ toJson . }}
{{- end }}
{{- end }}

{{/* A container's environment, with the further variables `.`. */}}
{{- define "kvhandoff.environment" }}
  envFrom: [{configMapRef: {name: kvhandoff-trackers}}]
  env:
    - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
    - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
    - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
  {{- include "kvhandoff.items" . }}
{{- end }}

{{/*
The containers and volumes of a pod that runs the program. It takes `root`, `role`, the role's
`values`, its `args` and its `ports`. The probes ask the first port.
*/}}
{{- define "kvhandoff.program" -}}
{{- $adminPort := (first .ports).name -}}
containers:
- name: {{ .role }}
  image: {{ toJson .root.Values.image }}
  args:
  {{- include "kvhandoff.items" (concat (list .role "--config=/etc/kvhandoff/settings.toml" "--log-level=warning") .args (.values.args | default list)) }}
  {{- include "kvhandoff.environment" .values.env }}
  ports:
  {{- include "kvhandoff.items" .ports }}
  startupProbe: {httpGet: {path: /healthz, port: {{ $adminPort }}}, periodSeconds: 2, failureThreshold: 60}
  livenessProbe: {httpGet: {path: /healthz, port: {{ $adminPort }}}, periodSeconds: 5, timeoutSeconds: 3}
  readinessProbe: {httpGet: {path: /readyz, port: {{ $adminPort }}}, periodSeconds: 1, timeoutSeconds: 3}
  resources: {{ toJson .values.resources }}
  securityContext:
    allowPrivilegeEscalation: false
    capabilities: {drop: [ALL]}
    readOnlyRootFilesystem: true
  volumeMounts:
    - {name: credentials, mountPath: /run/secrets/kvhandoff, readOnly: true}
    - {name: settings, mountPath: /etc/kvhandoff, readOnly: true}
volumes:
- {name: credentials, secret: {secretName: {{ toJson .root.Values.secretName }}, defaultMode: 0440}}
- {name: settings, configMap: {name: kvhandoff-settings}}
{{- end }}

{{/* It takes `component` and `maxUnavailable`. */}}
{{- define "kvhandoff.disruptionBudget" -}}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: kvhandoff-{{ .component }}}
spec:
  maxUnavailable: {{ .maxUnavailable }}
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector: {matchLabels: {{ include "kvhandoff.labels" .component }}}
{{- end }}
