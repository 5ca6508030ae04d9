# Run `kubectl apply -k deploy`. docs/kubernetes.md has the steps before that.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: kvhandoff
resources:
  - kubernetes/trackers.yaml
  - kubernetes/gateways.yaml
  - kubernetes/engine-budgets.yaml
components:
  # The engines: kubernetes/fake-model or kubernetes/vllm.
  - kubernetes/fake-model
images:
  - {name: kvhandoff, newName: registry.example.com/kvhandoff, newTag: "1"}
  - {name: kvhandoff-vllm, newName: registry.example.com/kvhandoff-vllm, newTag: "1"}
configMapGenerator:
  # The name gets a hash of the content, so a change starts a rolling update.
  - name: kvhandoff-settings
    files: [kubernetes/settings.toml]
  - name: kvhandoff-trackers
    envs: [kubernetes/trackers.env]
  - name: kvhandoff-prometheus
    files: [alerts.yml, kubernetes/prometheus.yml]
    options: {disableNameSuffixHash: true}
