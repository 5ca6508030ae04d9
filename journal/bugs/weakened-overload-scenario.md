# The overload scenario had become weaker

**Found by** the work on [the cost of a long turn](../long-turn-cost.md). Workers no longer repeat the prompt in their first event, but the scenario still set their speed
for 15 bytes a token. They were less busy than its 40 to 60%. With 8 bytes, seed 119 failed in most runs.

**Fix.** The scenario counts 8 bytes. The product needed no further change, because commits between c39b683c and 53fdb88e had ended the failures. The probable ones are
01a83bda and 9d49d508, which pace down to two starts a second and judge starvation by the median delay. They were not measured alone, and the failed requests were not traced.

Each run of seed 119 changed the workers' speed by a different multiple of 0.1%. All builds had the designed utilization.

| Build | Runs of seed 119 that fail | Those with a failed accepted request | Seeds 1 to 299 that fail |
|---|---|---|---|
| 238bf2f | 4 of 32 | 4 | 0 |
| c39b683c | 21 of 32 | 6 | |
| 53fdb88e | 0 of 32 | 0 | |
| a7f355a2 | 1 of 32 | 0 | 2 |
| With the pacing thresholds of c09eb44d | 0 of 13 | 0 | |

The two seeds of a7f355a2, 54 and 182, reached 89% of their earlier tokens instead of 90%, and no accepted request failed. In 182 the gateways still refused requests 12 s after
killed workers had returned. Both pass with the later thresholds, but also with any of six small changes of the speed, so that proves no cure.

**Test.** `Simulation.RegressionSeedsPass` and `simulation_overload_seeds`.
