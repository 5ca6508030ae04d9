# Weights that change in a running instance

**Found by** a language model that tested the connector. After `POST /collective_rpc` with `reload_weights` on the
prefill instance, 8 of 8 responses were wrong and said `transfer`. The wrong blocks stayed in the decode
instance's prefix cache. The manual only told operators not to do this.

**Cause.** The fingerprint is computed once, at start-up.

**Fix.** The engine core wraps its `collective_rpc`, through which every interface of vLLM reaches the weights.
Around a call that is not on a list of read-only methods, the workers hash their parameters and buffers. A
difference starts a new version of the weights:

- Its digest is a part of each new request's content digest and generation report. Two instances that made
  the same change match again, and so does one that has returned to its first weights.
- Requests from before the change match nothing. Their offers are cancelled, and a decode instance compares
  the digest again before it accepts a load. That also covers an adapter that is replaced during a load.
- New requests get a cache salt. Without it, a rollback would offer blocks of the abandoned weights.

With data parallelism and experts, one rank computes with the weights of the others and cannot see their
calls, so the call is refused. So are `add_lora` and `remove_lora` through `collective_rpc`, because adapters are
not among the hashed tensors.

**Options that we rejected.** Refusing every unknown call breaks worker extensions that change nothing. A new
fingerprint would need new sources, loaders and agents in a running engine.

**A wrong guess:** that a model's parameters are its weights. vLLM's CPU kernels copy each linear layer's
weights into their own memory, and leave an empty parameter. The hash would have missed a fine-tune of those
layers, and the start-up hash for `sharded_state` did miss it. Such weights now count as unknown: transfers stop
after the call, and an instance that has no checkpoint to hash does not start.

**Tests.** `tests/connector/test_weight_changes.py`, and `test_loaded_tensors_that_a_kernel_hides_are_refused`.
With real engines, the tester's script gave 0 of 8 wrong responses, and 0 of 8 from the prefix cache.

**Cost.** Each such call hashes the weights twice, which was not timed on a GPU. On a CPU, it stops transfers
until a restart, even if it changed nothing. A reloaded instance does not match one that started with the new
checkpoint. Gateways still pair the two, so each request's remote prefill is wasted.
