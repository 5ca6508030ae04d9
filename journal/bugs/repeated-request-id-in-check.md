# `check` failed a correct run if another client repeated a request id

**Found by** a language model that tested the operator's tools. Beside `bench --gateway`, a client retried with the same
`X-Request-Id`. In 5 of 5 runs `report` said that decode had used abandoned or unverified state.

**Cause.** The rules group events by request id and attempt, and every request starts at the same attempt number. So they
paired the events of different requests. Clock alignment already skipped such ids.

**Fix.** The rules that pair events leave out an id that arrived several times and is not the run's own, and the summary counts
those ids. Splitting the events at each arrival would be a guess, because requests with one id can overlap.
At first we counted only arrivals. Another tester killed a gateway, which lost one, so two admissions of one attempt count too.

**Tests.** `RepeatedIdTest.*`. **Cost.** Such requests are checked only for transfers from dead pods.
