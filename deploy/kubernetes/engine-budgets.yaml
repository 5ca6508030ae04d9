apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: kvhandoff-prefill}
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {app.kubernetes.io/name: kvhandoff, app.kubernetes.io/component: prefill}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: kvhandoff-decode}
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {app.kubernetes.io/name: kvhandoff, app.kubernetes.io/component: decode}
