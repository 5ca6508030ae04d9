# A request was moved to a worker that could not finish it in time

**Found by** a run of the simulator's seeds 1 to 100,000, in seed 28313.

**How it showed.** A decode worker refused a request that was no stream, but two retransmissions in a row delayed the refusal.
The gateway took the worker for lost, and the request for accepted. It forced the request on another worker, where it got a
503 at its deadline. The refusal arrived 50 ms after the move.

**Cause.** A gateway keeps a response on a silent worker if a new start would miss the deadline. It applied that rule only
after the first token. Before it, a move that was certain to fail discarded the refusal, or a prefill that was still in time.

**Fix.** For a response that is no stream, the rule applies from the assignment on. In that seed the request now gets a 429.

**Tests.** `SilentWorker.*` and `Simulation.RegressionSeedsPass`.

**Cost.** If the worker is really gone, the request waits for its deadline or for the end of the connection there. A worker
with a longer cached prefix might have been in time.

**Limit.** A stream still moves, because it needs only its first token by the deadline.

**Wrong guess.** We first blamed the 100 ms that the request waited between two attempts. It needed 649 ms for its tokens
alone, and had 574 ms left.
