# A held offer outlived its consumer by 30 s

**Found by** a language model that tested the library.

**Symptom.** If a consumer that held an offer was lost just before the last `publish`, the blocks were
released after 30 s instead of 2 s.

**Cause.** One timer measures both the holder's silence and `claim_timeout`. The last `publish` restarted
it with the latter.

**Fix.** It does so only for an offer that was never held.

**Test.** `HeldOffer.LastPublishDoesNotPostponeTheReleaseAfterTheConsumersLoss`.

**Cost.** None.
