#!/usr/bin/env bash
# Usage: render-manifests.sh [OUTPUT_DIRECTORY]
# Renders the plain manifests from the Helm chart. Kustomize generates their ConfigMaps.
set -euo pipefail
chart=$(dirname "$0")/../deploy
output_directory=${1:-$chart/kubernetes}

render_template() {
  helm template kvhandoff "$chart" --show-only "templates/$2" --values - <<VALUES
backend: $1
models: {default: {path: \$(MODEL)}}
engines:
  common:
    env: [$([[ $1 == fake ]] ||
    echo '{name: MODEL, valueFrom: {configMapKeyRef: {name: kvhandoff-model, key: MODEL}}}')]
VALUES
}

mkdir -p "$output_directory"/{fake-model,vllm}
for name in trackers gateways engine-budgets; do
  render_template fake $name.yaml >"$output_directory/$name.yaml"
done
for role in prefill decode; do
  render_template fake $role.yaml >"$output_directory/fake-model/$role.yaml"
  render_template vllm $role.yaml >"$output_directory/vllm/$role.yaml"
done
render_template vllm network-policy.yaml >"$output_directory/vllm/network-policy.yaml"
config_maps=$(render_template fake config-maps.yaml)
sed -n 's/^    //p' <<<"$config_maps" >"$output_directory/settings.toml"
sed -n "s/^  \([A-Z_]*\): '\(.*\)'$/\1=\2/p" <<<"$config_maps" >"$output_directory/trackers.env"
