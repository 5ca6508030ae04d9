# Refused requests kept starved workers refusing

**Found by** the simulator's overload scenario, after second attempts had got their budget. In 4 of 20 seeds, throughput stayed at a third.

**Cause.** A refused request went to up to four decode instances, and each parsed the body before it refused. A fleet that refused most requests
thus did four times the intake work, and so went on refusing.

**Fix.** A dispatch after a refusal takes a token of the `RedirectBudget`, to which each first token adds one.

A first version used the spare tokens of the recovery budget. A tester showed two regressions. Near saturation it refused 207 requests instead of 154.
And after two short pauses had spent that budget, one slow worker caused 429 for 40% of the requests, beside three with room.
With a bucket of its own, three slow workers of eight still caused 19 to 25% refusals, because each request visited them first. A refusal by an instance
that is much slower than the median now gets its token back once the request is served. With no cost, or a quarter of a token,
an accepted request failed in overload seed 119.

**Tests.** `simulate --scenario overload`, and `Redirects.*`.

**Cost.** While most further dispatches are refused too, a request gets 429 after one refusal, even if the next instance would have taken it.
