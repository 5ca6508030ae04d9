# Proof that a moved stream is that of one instance

Version 0.2.0 assumed that a chunk with text ends at a whole character, and that the request's fields
are the sampling parameters. A chunk of several tokens can end inside a character, and vLLM's
detokenizer then prints the whole prompt of the resumed request. Server defaults started the token
limit and the presence penalty again.

## Where to resume

| Option | Result |
|---|---|
| Resume after the last chunk of one token with text, and compare the repeated output | The first design; not built. With `--stream-interval` only the first chunk qualifies, so a sampled stream would almost never continue. It is also no proof: a tool parser can withhold the `<` of the token ` <`. |
| Always repeat a few tokens, and compare | Not built. It fails most streams with a temperature above 0. |
| Call `/detokenize` | Not built. It includes special tokens, and adds a round trip to every move. |
| Send the client's text, and let the new instance run vLLM's detokenizer over the output tokens | Chosen. The instance reports the longest run of tokens whose text the client has. If that is fewer than all, the gateway tries once more from there, and compares any repeated text. |

## Which parameters apply

vLLM returns `kv_transfer_params` only with the last token, so a lost decode instance never reports.
The first report therefore comes from the prefill instance. A prefill request with `max_tokens` 1 would
hide the effective limit, so it keeps the client's limit, and the connector lowers it after reading it.
The new decode instance receives the expected report, and stops at its first token if its own differs.
The client thus gets no text from an instance with other parameters.

This has two costs. A stream that began with local prefill cannot move, and the first decode instance
is assumed to have the prefill instance's defaults.

The property test passes 300 of 300 seeds, against 46 before.

## Cost of an event

Parsing a 250-byte chat chunk takes 108 ns with simdjson, and 384 to 451 ns with Boost.JSON and a stack
buffer. At 600,000 events a second that is 0.2 cores in the whole fleet. Edits would still need
Boost.JSON, so a second parser was not worth it. Instead the filter parses without allocating, and
cuts the token ids out of the text without serializing. In three alternating runs of `filter_vllm_event`
on a fully loaded machine, the two changes together took an event from 1,435, 1,563 and 1,147 ns to
910, 1,117 and 591 ns.
