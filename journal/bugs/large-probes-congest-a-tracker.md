# A tracker's own large probes kept its link congested

**Found by** the [full-size chat run](../full-size-runs.md). One tracker's machine lost 1.2 to 1.5 of its 3 cores for 4 s, and the tracker voted against 145 sources.
Its traffic then stayed at 27 to 87 MB/s instead of 2 for over 30 s, and it kept voting. When another tracker of its group restarted meanwhile, the group had no majority,
and 171 pods of two such groups were `unknown` for 1 to 4 s.

**Cause.** A source that a tracker does not lease needs a probe of 64 KiB. The tracker limited its open probes to 256 of each class, whatever their size, so 16 MiB
were in flight to it. They and the heartbeats behind them timed out, and each failed probe was repeated after 200 ms. The run has no counters by kind of traffic,
so that this was its cause is an inference from the sizes and from the reproduction below.

**Fix.** A large probe counts as 16. One class then has 1 MiB in flight. A mass admission takes one round trip more for each 16 sources, which a cold start on loopback does not show.

**Its regression.** A tester froze the data paths of 240 pods of 256. Their failing probes then held the 16 slots, and another pod's readmission took up to 5.8 s instead of 0.8.
So a rank whose probe has failed now passes a small one before it gets a large one, which adds one tick to its readmission. As many pods behind MTU black holes would still cause that delay.
`FrozenPodsGetSmallProbesAndALargeOneBeforeTheirReadmission` tests it. The table below predates this change.

**Tests.** `ProbeLimit` now expects 16 large probes where it expected 256. On real processes, `measure_trackers.py --pods 85 --decode-workers 266 --routers 8 --history --link-mbit-s N`
restarts one tracker behind a limited link. The versions ran alternately, on a busy machine. These are the seconds until it was ready:

| Link, Mbit/s | 238bf2f | With the fix |
|---|---|---|
| 100 | 5.2 | 3.3 |
| 50 | **not in 30; not in 30**; 5.8 | 6.3; 6.3; 5.6 |
| 25 | **not in 30** | 11.0 |
| Cold start, without a limit | 1.0 to 1.3 | 0.9 to 1.4 |
