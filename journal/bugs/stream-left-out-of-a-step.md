# Two local prefills left a stream out of a step

**Found by** a language model that tested moved streams on vLLM 0.33.

**Symptoms.** Without a fault, 7 of 358 greedy streams had the end phrase of their reasoning a second time, inside `content`.

**Cause.** vLLM serves running requests in the order in which they started. A loaded request starts behind unfinished prefills. The connector
reserved tokens for such streams by limiting each prompt's chunk, but two prompts together took the whole step. The first model runner then
removed the stream and added it again, which restarted its budget's state. With speculation, a stream could also lose a part of its
proposals, which changes a seeded text.

**Fix.** Before each step, a stable sort puts the streams before the prefills. It replaces the reservation for streams.
A budget's state also [survives a removal](budget-of-another-request.md) now.

**Tests.** `test_stream_behind_two_prefills_is_in_every_step` and `test_stream_behind_two_prefills_keeps_all_proposals`.

**Cost.** One sort of a nearly sorted list in each step. Without priorities, a full cache now preempts the newest prefill before any stream,
as on a plain instance.
