# Rules of `check` that 0.2.0 and 0.3.0 had changed

**Found by** a language model that reviewed the tests: `missing_fallback` exempted every request that was cancelled before its `abandon`.

**Cause.** vLLM writes `decode_end` only after a step, which has no time limit. The exemption for that also covered the fake model.

**Fix.** It applies only to records without the fake model's settings. For vLLM it is as strict as 0.2.0, in which the
gateway wrote `decode_end` when the client left. **Test.** `RejectsLateEndOfAFakeModelRequestThatWasCancelledBefore`. **Cost.** None.

Every other change since 0.1.0 that accepts more was read again.

| Change | Why it stays |
|---|---|
| `decode_end` counts from any node. | `never_finished` requires it on the node of the attempt's `admit`. With the fake model, that is the node of the load. |
| `unread` is refuted only if the consumer loaded all of that rank's offers. | With one offer for each rank, as with the fake model, this is the old rule. |
| A second attempt's load needs no `offer` unless it completes. | It now starts before the source has the request. A `release` or a `transfer_end` still needs one. |
| A second attempt has no `admit` of its own. | The request must have one. |
| A fault is certain only until `start_ms` plus its duration. | The launcher has ended it by then, so a later reaction cannot be required. |
| Clock alignment uses only the first `dispatch` and `offer`. | The later ones do not precede the admission or the load. |
| `revoked` is a proof. | It is believed, like `copied` and `detached`. Tests read the old pages on purpose. |
| A cut last line is skipped, with a warning. | A lost request or event is still a violation. `faults.jsonl` is replaced only when it is complete. |
