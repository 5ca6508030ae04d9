# What `check` trusts

## Problem

The nodes write the events that `check` reads, so a broken node can write a clean record. A checker
that only compared `longest_stall_ms` with 2,000 would pass a build whose stall clock never starts,
and one that only looked at transfers after a verdict would pass a build that never reaches one.

## Options

1. Trust the events, and test each against its bound. Simple, with the blind spots above.
2. Observe from outside only: clients and injected faults. Nothing to trust, but a client cannot see
   a transfer start or a release, and fallback hides most defects from it.
3. Use both, and test each self-reported figure against an independent source where there is one.

Chosen: 3.

| Self-reported | Independent source |
|---|---|
| the verdict's time | the votes, counted again, and the consumers' views |
| that a verdict was due | the fault file: a 2 s outage with a tracker majority |
| a ticket's incarnation | the fault file: a pod that is still paused has no live incarnation |
| the longest stall | the fault file and the rank's `prefill_start` |
| the release proof | the consumer's pause, its `transfer_end`, and checksum failures |
| the outcome and the deadline | the client's record |

A fault has two intervals. The possible one, from before the injection until after the undoing, is
used for exemptions, and the certain one for required reactions. One interval for both gives either false
alarms or blind spots at the edges.

An exemption is limited in time. A node that is killed at 30 s is not exempt for a request that it left
open at 1 s, although "killed later" would have been the simpler rule.

## False alarms that real runs found

The synthetic records and three runs of one fault at a time showed none. Six runs with about 40
overlapping faults each showed two, both from believing the fault file's `end_ms`:

- A graceful restart returns at once, but the gateway refused connections for up to 10 s more.
- A paused pod was killed and restarted by another fault, 3 s before its pause "ended".

Both intervals now also use the next `node_start` of the affected nodes.

## What remains unchecked

- A `detached` or `copied` release is believed unless a checksum then fails.
- "No other worker could take the request in time" would need the admission logic, which the checker
  must not share.

## Speed

A generated record of 170,000 requests, 2.04 million events (411 MB) and 100 faults takes 9.3 to 9.5 s
to read and check, with 0.7 GB resident, on one core of a busy machine. Merging its 716 node files
first takes 12.3 s in all. Events hold views of interned strings instead of nine `std::string`s. The
profile is flat (interning 9%, `memcmp` 7%), so it was left there.

## Mutations

Each of the 8 mutants in `tests/mutation` fails `check` with the expected rule, and the unmodified
build passes the same run with that promise exercised. Two needed thought:

- **No attempt check.** Removing the gateway's check of the stream id would change nothing, because
  it closes a lost worker's connection and no old frame can arrive. The place where late bytes do
  arrive is a shared data connection, so the mutant gives the rest of an abandoned chunk to another
  load. The checksum still protects the output, and `check` sees the unexplained mismatch.
- **Release on timeout.** A mutant that only skips the detach writes a true-looking record, and a
  resumed consumer may abandon its load before it verifies a byte. So the mutant takes the timeout for
  the consumer's close, which the fault file refutes. Skipped detaches are left to the tests that read
  the old pages on purpose.
