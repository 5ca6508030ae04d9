# A hung pod that offered histories reported no stall

**Found by** the simulator's history scenarios, in 2 of 18,000 seeds. A load went over 2 s without payload from a rank whose compute hung.

**Cause.** `Offer::publish` counts as progress of the engine. The fake rank copies a history without its compute device,
so each history that it served restarted the 1.7 s after which the waiting loads fall back.

**Options.** The agent could decline offers while a step is overdue. That notices a hang only after 375 ms, which breaks the
bound again, and it gives up a source that works.

**Fix.** `Offer::publish_cached` publishes without progress, and prefill ranks use it for histories.

**Tests.** `HistoryFault.HungPodThatOffersHistoriesReportsItsStallInTime`, which fails without the fix, and
`EngineProgress.PublishOfCachedStateDeliversItAndHidesNoHang`.
