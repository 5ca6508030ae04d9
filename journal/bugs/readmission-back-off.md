# A second failure cancelled a flapping pod's back-off

**Found by** a language model that investigated intermittent test failures, and (the host case) by one that tested the core cluster.

**How it showed.** With a third of the CPU time taken away, a pod was readmitted 93 ms after its fifth verdict in 8 s.
Forced with signals, a second pause during a 2 s back-off got the pod readmitted after 0.9 s. With `failure_domain = host`,
the opposite happened: eight restarts of one pod kept its host out for up to 19 s.

**Causes.**

- The back-off was only the time of the next probe, and any failure moved that probe to the present.
- A tracker counted a flap only while it leased the pod. The one with the largest jitter still waited when the majority had
  readmitted the pod, so it missed the next flap. In the simulator a 16 s back-off lasted 4 s.
- A pod that only shared its host's verdict counted it as a flap.

**Fix.** `ReadmissionBackOff` holds the end of the back-off as a time that no failure shortens. A failure counts as a flap from the
end of the back-off without jitter, which is about equal on all trackers. Only a failure of the pod's own rank counts.

**Tests.** `Readmission.*` and `HostReadmission.*` in `tests/unit/library/readmission_test.cpp`. All three failed before.

**Cost.** A pod that fails again during its back-off now stays out for the documented time.

**Rejected.** Counting flaps by the majority's verdict would make one tracker's reports depend on another's. Counting every failure
during the back-off would raise it without any vote, and `check` derives its allowance from the votes.
