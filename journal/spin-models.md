# The size of the SPIN models

## Problem

The lease and the release proofs depend on interleavings that tests on real processes seldom hit: a
vote between an answer and its reading, or a tracker that restarts after voting. The models must be
exhaustive and still run in the ordinary test suite.

## Time in the verdict model

There is no counter. A violation is a transfer that starts one lease after a verdict, so the only
instant that matters is one lease before that start. A tick marks it: requests sent before the tick
stop counting, and verdicts from before it must be in effect. Ticks may come at any point.

| Version | States | Time with all variants |
|---|---|---|
| request, answer and reading as three steps, with three kinds of opinion | 7,637,316 | over 100 s, stopped |
| a request is answered at once, and an opinion is one bit | 287,812 | 10 s |

The reduction loses nothing: a request that waits before its answer only has a shorter lease.

## Results

Neither model found a defect in the protocols. Each of the 13 safeguards is needed: without it there
is a counterexample of at most a few dozen steps. In particular, the catch-up of
[a restarted tracker](tracker-catch-up.md) is enough without any exchange between trackers, and
removing it fails in 21 steps.

The model assumes that a pod's incarnation never decreases. In the code that could happen only if a
pod restarts with a wall clock that went backwards while the trackers that knew it restart too. An old
ticket could then pass the lease check. The new process does not know its capability, so the load
would end with `offer_unavailable` and fall back.
