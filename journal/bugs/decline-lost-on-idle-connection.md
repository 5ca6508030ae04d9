# A declined stripe stayed allocated until its claim timeout

**Found by** the simulator's history seed 308457. A partial handoff needed nothing from one rank, which kept its blocks for 30 s.

**Cause.** The loader sent the `Decline` on an idle connection to the rank's predecessor, which had lost power. Nothing confirmed
that message.

**Fix.** A `Decline` on an open connection is kept until input follows, which a ping ensures. If the connection closes first, the
loader repeats it once on a new one. A silent connection closes at its next read, or after `idle_timeout`.

**Test.** `Offers.ReleaseOutlastsTheLossOfAnIdleConnection`.

**Cost.** One ping and one pong for a `Decline` on an idle connection. If the second one is lost too, the claim timeout applies.
