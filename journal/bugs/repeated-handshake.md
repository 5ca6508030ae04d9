# `/wake_up` reset the connector

**Found by** a language model that tested the connector. After `/sleep?level=0` and `/wake_up`, a decode instance forgot
its waiting requests, so their prefill blocks stayed held. A prefill instance with a fixed `port` answered 500
and stayed asleep.

**Cause.** vLLM repeats the workers' handshake when it wakes, and the connector built its agents and schedulers again.

**Fix.** A repeated handshake has no effect. The workers are the same, because elastic scaling and fault tolerance
are refused.

**Test.** `test_wake_up_keeps_offers_and_waiting_requests`.
With real engines, three waiting requests were transferred, no block stayed held, and both instances woke.

**Cost.** None.
