# A rescue left an idle rank after one late step

**Found by** a failure of the fault matrix, whose request moved twice after the pause of a host.

**Cause.** A rank estimates a prefill from its recent steps, up to 1.25 times its base speed unless the slowdown persists. A step of 15 ms that waited 3 ms for a CPU so raised the
estimate of an 800 ms prefill by over 100 ms. A rescue left for any such gain, since it counts only its own time. The rank that it left ran the abandoned step at full speed,
and the next rank could report the same. A log of five moves showed no wait in any, and estimates of 914 to 1,000 ms against 800 to 861.

**Fix.** An urgent prefill ignores up to a fifth of its instance's estimate, unless the other instance has more of the prompt. It still leaves a queue, a silent instance and a slower device.

| 48 rescues on one CPU beside three busy loops | One move | Two | Three |
|---|---|---|---|
| 238bf2f | 12 | 3 | 0 |
| With up to four moves | 11 | 1 | 2 |
| With the fix | 0 | 0 | 0 |

**Wrong guess.** That the higher limit of moves or the new count of silence was the cause. The limit only permitted a third move.

**Test.** `SecondPrefill.StaysOnAnIdleInstanceAfterOneLateStep`.

**Cost.** A rescue does not leave for a device that is really up to 25% faster. `rescue_if_slow` is unchanged. The fault goodput was not measured again.
