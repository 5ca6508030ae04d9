# Aligning the clocks of several machines

## Problem

Promise 2 compares a time on a tracker with a time on a decode worker, against a bound of 2 s. On
several machines their monotonic clocks are unrelated, and their wall clocks may be a minute apart or
be stepped during the run.

## Options

1. Wall clocks. Wrong by more than the bound being tested.
2. A clock protocol between the nodes. It adds traffic and code to the system for the sake of a test.
3. The record's own causal pairs. A dispatch precedes its admission, so each pair bounds the
   difference of two offsets. Bellman-Ford from the load generator's clock gives each clock a lower
   and an upper bound; the midpoint is the estimate and half the width is the uncertainty.

Chosen: 3. Every rule that compares two machines uses the end of the range that favours the system,
so uncertainty can hide a violation smaller than itself but never causes one.

## A wrong guess: consistent means no drift

The first version started with 1 ms of slack and doubled it until the constraints had a solution. A
unit test with 500 ppm of drift over 50 s then gave an error of 17.8 ms against a claimed uncertainty
of 9.2 ms: part of the drift had hidden in the message delays. Now every constraint is first relaxed
by 100 ppm of the run's length, and doubling only handles what exceeds that. The price is width: a
generated 172 s run on 269 clocks is aligned within 57 ms. For much longer runs, offsets for each
window of time would be the next step.

## Trackers have no upper bound

Everything that follows from a tracker follows from any majority, so no event is caused by one
particular tracker. The only pair is that a rank starts before a tracker admits its pod, which bounds
one side. Instead of adding a message for this, `check` marks such a clock as unbounded and takes the
verdict's time from the first consumer's `view` event. That is later than the true verdict by one
message delay when any consumer is connected.

## On real records

Ten runs of 50 to 70 s with random faults had their event files rewritten to 10 clocks with random
zeros and wall clocks up to a minute off. They aligned within 19 to 27 ms, with no violation and no
false verdict, as on one clock. Short runs exposed a defect: a tracker whose wall clock was a minute
ahead lost all its events as "after the end", and was reported missing. Events whose absence is a
violation are now dropped only if they are certainly after the end.
