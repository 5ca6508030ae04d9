# When the connector frees a page

## Problem
An instance with both roles answered a request from another request's KV state. It aborted a prefill
whose copy to staging was still queued behind the forward pass, and freed the staging pages at once. A
load then received and verified its bytes in those pages, the old copy overwrote them, and they went to
the device. The reasoning had been that nobody can *read* an offer whose ticket never left. It ignored
that a device copy *writes*.

## Audit
| Pages | Freed when | Result |
|---|---|---|
| Staging, prefill aborted | at once | Wrong state in 4 of 4 test cases |
| Staging, prefill preempted | at once | Wrong state; a second instance of the defect |
| Cache, prefill aborted | at once | The copy read reused pages. Nobody received them, but they now wait too |
| Cache, prefill preempted | at once, by vLLM | As above; harmless only while tickets leave after prefill |
| Both, offer released or expired | every rank's offer and copy have ended | Correct |
| Both, load failed, aborted or complete | every rank's load and copy have ended | Correct |
| Cache, load after another request's step | vLLM defers the free, and the copy waits for queued device work | Correct |

A request now keeps its staging pages from its first offer until every worker reports the release. After
a preemption it reuses them, which is safe because one thread runs its copies in order. Freeing them on
a report and allocating again would lose the transfer of a prompt that needs over half of the staging
memory, because the second offer can come in the next step.

## The size of the staging memory
The default was one prompt of the maximum length, and `pin_memory=True` rounds up to a power of two. By
calculation that pinned 16 to 128 GiB for long-context models, under a limit of 24 GiB. The memory is now
a private mapping of the exact size, registered with `cudaHostRegister`. By default all ranks together
take at most a quarter of the memory limit. The quarter is a choice, not a measurement. A share of the
*free* memory was rejected: ranks read it at different times, and would get different sizes.
