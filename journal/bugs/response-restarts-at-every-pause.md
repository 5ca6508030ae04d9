# A non-streaming request started again at every short pause, without end

**Found by** a language model that tested the core. With a pause of 0.6 s on each worker in turn, none of 24 requests of 20 s
had ended after 120 s.

**Cause.** Each silence moved the request, counted as no failure, and extended the deadline.

**Fix.** After one such move, a request without a timeout waits for a silent instance as long as its attempt has run, up to
5 s. It ends after ten attempts that get no further.

**Test.** `LongResponse.StartsAgainForOnlyTheFirstOfManyShortPauses` and `EndsIfEveryInstanceGoesSilentForLong` failed
before the fix. The tester's 24 requests now take at most 33 s.

**Cost.** Up to 5 s more if the second instance is lost for good.
