# Two stalls of a device got requests refused behind a long queue

**Found by** a language model that ran the system tests with 30% of each CPU taken in bursts of up to 150 ms.

**How it showed.** With 15 s of work queued and `max_queue_wait_ms` of 60,000, the gateway refused three
requests just after a stall of about 140 ms, and accepted the next one 1 ms later.
`test_oldest_live_offer_does_not_delay_the_release_of_100_newer_ones` waited for their offers.

**Cause.** Once a device had lost 250 ms, its agent multiplied the whole queue by the speed of the last
80 ms. In virtual time, two stalls of 150 ms turn a queue of 15 s into one of 178 s. A refusal's event has no
figures, so that is inferred for the failed run.

**Fix.** The recent speed adds at most 4 s to the queue's time at the mean speed of the last seconds.

**Test.** `SlowdownProjection.TwoStallsGetNoRequestRefusedBehindALongQueue`. Its neighbour shows that a
sustained slowdown still causes refusals.

**Cost.** In the first seconds of a real slowdown, a wait is underestimated if it has grown by more than 4 s.
That is above the default wait limit.

**What failed.** Nothing.
