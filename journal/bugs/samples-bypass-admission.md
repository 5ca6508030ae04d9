# `n` above 1 and batches bypassed decode admission

**Found by** an independent tester with vLLM 0.33 and 0.36, without a fault. A request with `n` 16, or with 16 prompts, took all 16 stream
slots of an instance. An admitted request that waited for its handoff there got 503 at its deadline, 4 times of 4.

**Cause.** vLLM's engine core gets each sequence as a request with `n` 1. The agent admitted the first for one slot and its own memory, and
started the others without a check. A moved stream left the queue on the same condition.

**Fix.** The API server adds `n`, the prompt count and the batch's token count to each sequence's parameters. The agent admits the first
sequence only if all fit, and keeps a claim for the others, which each reduces on arrival. Queued sequences of one dispatch stay adjacent.
Samples count their prompt's full pages once if the prefix cache can share them.

Two options were rejected on reading. A check of each further sequence would refuse too late, because it can arrive after the admission or
the first token. A count in the gateway's dispatch would change the protocol, and the gateway knows no prompt lengths.

**Cost.** A request with as many sequences as an instance has slots needs an idle instance, and otherwise gets 429. The other sequences'
output is estimated from the first one's, which is too low for a moved stream whose first sample has ended. vLLM's Rust frontend loads no
plugin, so it states no counts.

**Tests.** `BatchAdmission.*`, `test_first_sequence_is_admitted_only_if_all_fit`, `test_samples_need_pages_for_their_outputs` and
`test_each_sequence_has_the_size_of_its_dispatch`. The prefill role is not affected, because it gets no request with several sequences.
