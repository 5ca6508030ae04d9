# Turning on autoscaling left one pod of each role

**Found by** a language model that tested the chart against a real API server: 12 pods became 1 within a second.

**Cause.** With autoscaling the manifest omitted `replicas`, and Kubernetes resets a field that an upgrade removes.

**Options.**

- Always render the running count with `lookup`. Every rollback would then restore a stale count. A rollback to a
  revision without the field would reset it to 1 under client-side apply, which is worse than before.
- Render it only in the upgrade that turns autoscaling on. The next upgrade would remove it.

**Fix.** A release whose manifest has had a count keeps rendering the running one. Under server-side apply that ends once
the autoscaler has changed the count, and so owns the field. A release that was always autoscaled never gets one.

**Test.** tests/chart/test_autoscaling_upgrades.py, with both kinds of apply.

**Limits.** Helm renders nothing in a rollback, and `helm template` has no cluster, so no template can protect these
across a change of mode. docs/kubernetes.md says so. No KEDA ran; `kubectl scale` stood in for it.
