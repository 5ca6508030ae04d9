# A stream that the drain timeout cut was recorded as cancelled

**Found by** a language model that tested operations. `check` therefore passed.

**Cause.** A request could not tell the server's destruction from a client's disconnect.

**Fix.** Its responder says which it is, and the reason is `failed`.

**Test.** `DecodeLoss.OnlyARequestThatItsClientClosesIsRecordedAsCancelled` failed before the fix, and
`test_stream_cut_by_the_drain_timeout_is_recorded_as_failed` was an expected failure.

**Cost.** None.
