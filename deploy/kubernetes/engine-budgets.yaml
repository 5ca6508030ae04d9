---
# Source: kvhandoff/templates/engine-budgets.yaml
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: kvhandoff-prefill}
spec:
  maxUnavailable: 10%
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector: {matchLabels: {app.kubernetes.io/name: kvhandoff, app.kubernetes.io/component: prefill}}
---
# Source: kvhandoff/templates/engine-budgets.yaml
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: kvhandoff-decode}
spec:
  maxUnavailable: 10%
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector: {matchLabels: {app.kubernetes.io/name: kvhandoff, app.kubernetes.io/component: decode}}
