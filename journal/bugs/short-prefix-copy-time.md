# One short cached prompt got long cached turns refused

**Found by** a language model that tested the fix that counts the time to write a cached prefix.

**Symptoms.** On a nearly idle cluster, 8 of 10 turns of a cached 30,000-token chat got 429.

**Cause.** The time of a 300-token prefix was mostly its wait for a decode step. It was the only sample, and was
extrapolated a hundredfold.

**Fix.** The fake engine keeps one estimate for each power of two of the prefix's length.

**Test.** `CachedPrompt.DelayOfAShortPrefixIsNotExtrapolatedToALongOne`.

**Cost.** The first prefix of a length is admitted by the assumed speed.
