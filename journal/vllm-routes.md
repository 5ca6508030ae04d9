# vLLM's other routes, headers and adapters

## Problem

The gateway answered 404 on `/v1/responses` and `/v1/messages`, dropped `X-Vllm-Priority`, and sent
requests for a LoRA adapter to instances that lacked it.

## Routes

Both routes take `kv_transfer_params`, so they use the one serving path. Their streams have named events
and no token ids, so they cannot resume. These details decide whether they fail honestly:

- `response.created` precedes the first token. The filter holds such events, or a lost decode instance
  could not be replaced.
- An aborted request ends with the usual last event. Only `"status": "cancelled"`, or a missing
  `stop_reason`, reveals it. That was wrong for most models: see [aborted-responses.md](bugs/aborted-responses.md).
- Anthropic's client skips an event without a name, so the gateway's error event has one.

Other routes are forwarded from a list. Forwarding all but a list of administrative routes would open
each one that vLLM adds. `/inference/v1/generate` can carry transfer parameters inside
`sampling_params`, so a forwarded body is refused if any nested object has them.

## Priority

Forwarding the header was not enough, because the prefill agent's order replaces that of vLLM's scheduler.
The agent now lets a request overtake those of a lower priority, within the delay that their deadlines
allow. A decode instance has no queue for slots to order: its agent refuses beyond `max_num_seqs`.

## Adapters

| Option | Result |
|---|---|
| Try instances until none answers 404 | Up to one round trip for each instance, on every request. |
| Poll each `/v1/models` | The gateway has no API key for the instances, and a poll is late. |
| Agents report the names | Chosen. |

The guess that the engine core knows the adapters was half wrong: `/v1/unload_lora_adapter` changes only
the API server. So the report is a superset. A gateway drops a name at the first 404 that quotes it,
without counting a failure, and gets it back with the next load. For the same reason `/v1/models` asks
every decode instance that has reported an adapter, with the client's key.
