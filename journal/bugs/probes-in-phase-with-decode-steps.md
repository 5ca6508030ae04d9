# A fake decode worker misjudged its speed by up to 80%

**Found by** the timelines of [fault goodput's misses](../fault-goodput-misses.md). Prompts of 16,384 tokens fell back to local prefill for their deadline, with 8 s left.

**Cause.** A worker measures its speed with a probe of 14 ms every second. A decode step of 20 ms runs every 50 ms, so all probes of a worker had the same phase: a step interrupted
every one of them or none. With a true cost of 183 us a token, admission assumed 183 to 407, where its margin should give 229. Above 333, such a prompt has no time for a second attempt and a further fallback.

**Fix.** Each interval is 19 ms longer, which spreads the phases. In one pair of runs with 185 long prompts, the assumed cost had a 90th percentile of 269 instead of 338, and exceeded 333 for none instead of 35.
vLLM has no such probes, so this changes only what the fake fleet measures.

**Test.** `DeviceProbe.MeasuresTheSameSpeedAtAnyPhaseOfTheDecodeSteps`.

**Two other tests depend on their seed.** Drafts of this fix changed only the timing of the simulated probes, and failed `BurstOnSharedCpus.FailsNoAcceptedRequestWithAShortTimeoutFromAColdStart` and
`LossyGateway.DegradesNoPodForTheOtherGateway`. With 40 other seeds, 238bf2f fails them 13 and 3 times, and this code 11 and 0 times. So a cold burst on shared CPUs still fails accepted requests.
