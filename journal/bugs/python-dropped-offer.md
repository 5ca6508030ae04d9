# A dropped Python offer stayed open

**Found by** a language model that tested signals.

**Symptom.** A handler created an offer without `with` and raised. The offer stayed open for as long as the
engine reported progress, its load waited for its whole timeout, and an idle engine counted as stalled.

**Cause.** The dispatcher kept the whole `Offer` alive in order to keep its memory alive.

**Fix.** It keeps only the blocks. Destroying the `Offer` withdraws it unless it is fully published, as in C++.

**Test.** `test_dropped_offer_is_withdrawn_unless_it_is_fully_published` in
`tests/python/test_interruptions.py`.

**Cost.** None.
