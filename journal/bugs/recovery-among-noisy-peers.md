# A healthy pod stayed degraded while all pods were noisy

**Found by** a language model that ran the system tests with 30% of each CPU taken in bursts of up to 150 ms.

**How it showed.** A pod was still degraded 7 s after its slow link had healed, although all of its 16 trials
had been delivered. `test_pod_with_a_slow_link_gets_only_trials_until_it_recovers` failed.

**Cause.** A degradation compares a pod with its peers, but a recovery did not. It needed about four trials
in time without a late one between them, and each late one reset the pod to its lowest share. Four of the
16 took over 150 ms, as the handoffs of any pod did on that machine.

**Fix.** While at least two other hosts have had a failure in the last 3 s, a late trial only halves the share.
An error or a rescue from a slow link still resets it.

**Test.** `NoisyRecovery.PodThatIsLateAsOftenAsItsPeersIsRestored`. Its neighbours require that a pod which is
worse than its peers stays degraded.

**Cost.** Among noisy peers, a pod that is late in less than half of its trials returns sooner, and may be
degraded again.

**What failed.** Nothing.
