# The Helm chart

## Problem

The Kustomize directory had one model, no autoscaling, no monitors, no model volume and no RDMA device. It replaced one engine at a time,
which takes 17 hours for 200 pods that start in five minutes. Engines drained for 30 s, which cuts an answer that cannot move. A gateway
had 2 GiB, but accepts 2 GiB of open bodies and 1 GiB of partial ones.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where the chart is | A directory of its own needs a copy of `alerts.yml`, or a link about which Helm warns at each run. | `deploy/` is the chart. |
| The plain manifests | One rendered file would lose Kustomize's hashed ConfigMaps, which roll the pods after an edit. | Each template renders to its old path, and a test compares them. |
| Names | Helm's habit is a prefix and a selector label for each release. Selectors are immutable, so that would break `kubectl apply` on a running fleet. | Fixed names, and one release for each namespace. |
| A second model | A further selector label leaves the first model's selector overlapping, which blocks evictions and autoscalers. | The component is `decode-NAME`. |
| Autoscaler | A plain autoscaler needs an adapter whose rules are global to the cluster. KEDA takes the query in the resource. | KEDA. |
| Update size | A share needs spare capacity, and a count does not scale. | 10%: the API server's controller replaced 20 of 200 pods, and 1 of 2. |
| Drain time | A gateway takes the engines' drain time from its own setting, so two values could disagree. | One value, 30 minutes: 32,000 tokens at 20 a second take 27. |
| Locked memory | `IPC_LOCK` violates the `restricted` standard, and an added capability has no effect for a user other than root. | No capability; the runtime's limit must allow it. |

Ten rounds of a one-minute drain and a five-minute start are an hour. That is computed, as no kubelet has run these pods.
A round can take 30 minutes longer if an answer that long cannot move.
