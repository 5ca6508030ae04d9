# Abandoning a slow transfer within half a second

## Problem
554d556 measured a connection's rate over 400 ms of unbroken backlog, and abandoned a load whose rest
would take 250 ms longer than recomputing it. That rule had three faults.

- A source that pauses for 260 ms at a time shows no backlog, because its engine pauses too.
- Each load was judged as if it had the link to itself.
- The first 400 ms of a connection are mostly TCP's slow start, so their mean rate is far too low.

## The rule
A shorter window would fire on one retransmission timeout. So each read keeps a sum instead: the time
for which it waited for the link, minus what recomputing the received bytes would take. A good link pays
that sum back, and a bad one does not. The read is judged once the sum reaches 300 ms, or after 400 ms of
waiting for the link while the sum stayed positive. It is abandoned if its share of the link would then
end it 100 ms later than a fallback.

Counting all waiting time would be simpler, but a chunked prefill on a slow engine would then look like
a bad link. One unbroken silence is left to the silence timeout, which also suspects the pod.

## Measurements
The library alone, from Python, between two network namespaces joined by a user-space link with a 9,000
byte MTU and the host's BBR (554d556 forces Reno). Prefill and recomputation both take 264 ms. *Added* is
the time until the fallback, or the time of a successful load beyond 264 ms. Old and new ran alternately,
and each fallback was followed by a new connection. Cells are the median and the maximum in ms, and the
loads over 500 ms.

| Case | 554d556 | The sum alone | With set-up time and growth (chosen) |
|---|---|---|---|
| 30 MB on a link at a tenth of the needed rate | 402, 403; 0 of 12 | 354, 356; 0 of 12 | 352, 354; 0 of 12 |
| 30 MB, 15% loss each way, 20 ms round trip | 529, 756; 18 of 30 | 455, 632; 5 of 15 | 353, 653; 1 of 30 |
| 30 MB, pauses of 260 ms in every 300 | 640, 642; 6 of 12 | 459, 506; 1 of 12 | 454, 479; 0 of 12 |

The middle column is from an earlier series, in which 554d556 had 0 of 12, 11 of 15 and 9 of 12.

| Fallbacks at 1% loss each way and a 20 ms round trip | 554d556 | The sum alone | Chosen |
|---|---|---|---|
| 1.2 MB, connection kept | 0 of 80 | 0 of 80 | not run |
| 10 MB, connection kept | 37 of 50 | 2 of 50 | 4 of 250 |
| 10 MB, a new connection each time | 43 of 60 | not run | 1 of 60 |

Much of the gain in the second table must come from the congestion control; we did not separate the two.
With the rule turned off, none of 140 such 10 MB loads added more than 444 ms, so the remaining fallbacks
were probably needless. They added at most 449 ms. At 1.6% they miss the target of 0.1% for handoffs this
large. We suspect BBR's periodic 200 ms at a minimal window, and did not confirm it. [A later check](independent-check-library.md#the-slow-rule-at-1-loss)
found another cause, with which most of these fallbacks save time.

## What the second version changed
- Under 15% loss the handshake alone took much of the budget, and nothing was counted before the first
  chunk. The time to open the connection now counts.
- That moves the decision earlier into slow start. Traces of 30 new connections projected 1.5 to 3.9 s of
  remaining time at 150 ms, for loads that mostly ended by 400 ms. While the rate grows, the projection now
  assumes that it continues to grow, by at most a factor of 2 in 100 ms.

The two were measured together. Only the first can have shortened the time at 15% loss.
