# The test of 400 transfers in flight did not reach 400

**Found by** a run of the system tests with four workers. The set-up timed out.

**Cause.** The test assumed that the gateway dispatches its whole burst of 560 requests. On a busy CPU that takes about 500 ms, the first requests become overdue, and the gateway holds the
others, as designed. A sampled run had 141 held and 20 to 40 overdue requests. All requests succeeded.

**Wrong guess.** That the pacing under starvation or the refusal at the header was the cause. No request was refused, and 238bf2f has neither and fails alike:
on one CPU it failed 1 of 3 runs, and the newer code 1 of 4.

**Fix.** None in the product. If a burst ends without 420 transfers in flight, the set-up sends another, up to four. The fault and all assertions are unchanged.
