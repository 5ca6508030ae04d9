# Fixed against adaptive timeouts

## Problem
The silence timeout (300 ms) and the heartbeat timeout (then 500 ms) were first guesses. On a quiet
machine no gap comes near them, so every failure is noticed later than it could be. On a noisy one
they might evict healthy pods. An adaptive timeout promises to fit both.

## Options
- **Fixed** pairs of `silence_timeout_ms` / `heartbeat_timeout_ms`, from 100/200 to 800/1200. The
  trackers' probe timeout stayed at 350 ms, so a quarantine bounds the verdict of the long pairs.
- **Phi** accrual with a normal distribution and a threshold of 8, which is the mean gap plus 5.6
  deviations.
- **Peak**: 1.5 times the longest recent gap.

Both estimators decay over 60 s. Each tracker has one for all heartbeats, and each decode worker one
for all its connections. They are clamped to at least 100 ms (silence) or 200 ms (heartbeat), and to at
most 1,200 ms so that the 2 s promises hold. A longer gap is a failure and not a sample. A timeout
closes the connection and hides the gap's length, so the time until the next probe passes is the
sample. They are in commit **e2dbb40** (`--timeouts phi|peak`), and the next commit removes them.

## Method
As in [hedging.md](hedging.md#method), at peak load. From second 15 of each 50 s run, a pod pauses for
2 s every 6 s: these are the failures to detect. Each figure pools 3 runs, with 18 failures and 2,619
requests. The four environments:

| | Noise |
|---|---|
| Quiet | None. |
| Saturated | 4 busy loops for each core. Prefill has no artificial cost, and a token has 64 bytes. |
| Short pauses | A random pod pauses for 30 to 150 ms, twice a second: 231 pauses. |
| Long pauses | The same for 200 to 400 ms, every 2 s: 51 pauses. |

`kvhandoff check` excuses a verdict after any injected pause, and found no false verdict in any run. We
count more strictly: a verdict or fallback is *needless* if the pod was not in a 2 s failure or the
second after it. Fallbacks for a deadline or for lack of a free rank are not counted.

## Results
![Detection time against needless verdicts and fallbacks](timeouts.svg)

Times are medians in ms. In the quiet and saturated runs, no variant had a needless verdict or fallback.

| | Quiet: verdict (slowest) | Fallback delay | Mean added TTFT | Within 1 s | Saturated: verdict (slowest) | Fallback delay |
|---|---|---|---|---|---|---|
| 100/200 | 150 (202) | 101 | 140 | 100% | 152 (192) | 81 |
| 150/250 | 198 (247) | 149 | 210 | 100% | 186 (238) | 131 |
| 200/350 | 311 (348) | 194 | 216 | 100% | 292 (341) | 184 |
| **300/500** | 439 (488) | 280 | 284 | 100% | 433 (465) | 279 |
| 500/800 | 603 (755) | 457 | 420 | 100% | 558 (580) | 489 |
| 800/1200 | 751 (829) | 562 | 570 | 98.5% | 706 (737) | 706 |
| phi | 145 (187) | 129 | 184 | 100% | 161 (201) | 113 |
| peak | 128 (193) | 107 | 150 | 100% | 146 (205) | 107 |

| | Short pauses: verdict | Needless verdicts (worst run) | Needless fallbacks | Long pauses: verdict | Needless verdicts (worst run) | Needless fallbacks | Within 1 s |
|---|---|---|---|---|---|---|---|
| 100/200 | 158 | 18 (9) | 318 | 161 | 47 (17) | 201 | 100% |
| 150/250 | 211 | 0 | 87 | 187 | 45 (16) | 211 | 100% |
| 200/350 | 309 | 0 | 14 | 295 | 26 (11) | 217 | 100% |
| **300/500** | 453 | 0 | 0 | 435 | 0 | 85 | 100% |
| 500/800 | 609 | 0 | 0 | 603 | 0 | 1 | 100% |
| 800/1200 | 753 | 0 | 0 | 754 | 0 | 0 | 98.4% |
| phi | 176 | 7 (3) | 54 | 232 | 40 (14) | 235 | 100% |
| peak | 281 | 1 (1) | 12 | 498 | 3 (1) | 36 | 98.1% |

Outside the saturated runs, goodput was 17.3 to 17.6 for every variant, with at most 7 refusals and no
failed request. The worst run had 16.4 against 17.0, with 100/200 under long pauses. The two shortest
pairs each gave no new verdict for one failure under long pauses.

- **Phi does not adapt enough.** Pauses are rare among regular heartbeats, so they hardly move the
  deviation. It evicted a pod in 40 of 51 long pauses, and lies on the curve of the fixed pairs.
- **Peak adapts, but only after the fact.** It is the fastest when quiet, and still evicted a pod once
  in every run with long pauses. As its memory decays, a fleet whose pauses are minutes apart would pay
  that each time. Under long pauses it is slower than 300/500.
- **Saturation did not matter to detection**, against our expectation. I/O threads sleep most of the
  time and are scheduled promptly, and silence is measured on a clock that stops with its observer.
  Fake compute did starve, at the idle priority that it then had: goodput was about 2, and 2 to 8% of
  the requests failed by their deadline under every variant, which the promise check reports.

A mistake: the first adaptive runs gave peak a verdict time of about 400 ms on a quiet machine. A rank's
first heartbeat was counted as a gap since the tracker's start. We fixed that and ran phi and peak
again, on the same machines and seeds but after the fixed pairs rather than between them.

## Choice
Fixed 300/500. It is the fastest pair with no needless verdict in any environment, and every request
that a failure affected outside saturation stayed within 1 s. Adaptation would save about 130 ms of added
TTFT on a quiet machine, where that target is already met, and it adds evictions that depend on history.
An operator who knows the network to be quiet gets the same gain from the two settings.

The heartbeat has since become 150 ms with a 550 ms timeout, for its [idle cost](idle-cost.md). That
tolerates the same 400 ms pause; this study was not repeated with it.
