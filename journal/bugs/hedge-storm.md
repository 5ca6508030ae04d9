# Second attempts turned a short CPU shortage into a lasting collapse

**Found by** a language model that tested the release at its limits. After 10 s at 60% of the needed decode CPU time, 600 conversations got 3% of their
tokens until the run ended, while the gateways started 250 second attempts a second.

**Cause.** Nothing bounded the sum of second attempts. Each sent a long body to a starved worker, which delayed its poll answers, which started more.

**Fix.** One `RecoveryBudget` for each gateway and model. [recovery-budget.md](../recovery-budget.md) has the design, the figures and the cost.

**Tests.** `simulate --scenario overload` (19 of 30 seeds fail on the release), `Recovery.RepeatedPausesOfHalfTheWorkersWasteFewAttempts`, and the
`RecoveryBudget` and `RecoveryQueueTest` suites.

Overload seed 119 then showed two leaks. The gateway replaces the control connection of an instance that is silent for 1.35 s, which ends the attempts
that it has not admitted. Their successors counted as moves from a lost instance, and so needed no token. And the survivor of two attempts got its token
back, whatever had ended the other. Now an attempt after a silence is speculative, and only a first token or 1 s after an admission returns a token.
