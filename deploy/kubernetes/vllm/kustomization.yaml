apiVersion: kustomize.config.k8s.io/v1alpha1
kind: Component
resources: [prefill.yaml, decode.yaml, network-policy.yaml]
configMapGenerator:
  - name: kvhandoff-model
    literals: [MODEL=Qwen/Qwen2.5-0.5B-Instruct]
patches:
  - target: {kind: Deployment, name: kvhandoff-gateway}
    patch: |
      - {op: add, path: /spec/template/spec/containers/0/args/-, value: --backend=vllm}
