# Refused requests kept starved workers refusing

**Found by** the simulator's overload scenario, after second attempts had got their budget. In 4 of 20 seeds, throughput stayed at a third.

**Cause.** A refused request went to up to four decode instances, and each parsed the body before it refused. A fleet that refused most requests
thus did four times the intake work, and so went on refusing.

**Fix.** A dispatch after a refusal takes a spare token of the recovery budget, and returns it if the request is served.

**Test.** `simulate --scenario overload`.

**Cost.** While most further dispatches are refused too, a request gets 429 after one refusal, even if the next instance would have taken it.
