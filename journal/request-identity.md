# Names that select what runs

## Problem
Three wrong answers had one cause: a name stood for something that the system never checked.

| Name | Wrong result, with status 200 |
|---|---|
| The adapter header of `/invocations` | The gateway dropped it, and the base model answered. |
| An event id, which was a token index | A resume during a rolling update joined two models' answers. |
| A media `uuid` | A second tenant got an answer about the first one's image, despite another `cache_salt`. |

## Headers
| Option | Result |
|---|---|
| Forward all but a list | A header that a later vLLM adds would reach it, but placement would not know its meaning, and a routing header would let clients bypass the gateway. |
| Refuse unknown headers | Every SDK and proxy adds its own. |
| **Forward a list, and scan vLLM's packages in a test** | The scan fails on any header that is neither forwarded nor dropped with a reason. |

The earlier list came from a search of vLLM alone. The two missing headers are read by a dependency,
`model_hosting_container_standards`. It also overwrites the body's `model` when the header is absent, so placement
had been following a field that vLLM ignores. Only administrative routes read query parameters.

## Event ids
| Option | Result |
|---|---|
| A separate response header with the digest | Every client would have to return it, and one that does not would still be spliced. |
| Accept a bare index too | The same. |
| **`INDEX-DIGEST`, and no bare index** | A client that returns the last id needs no change. An event with an id grows by 17 bytes. |

The model's digest alone was not enough: a client that rebuilds its body, say with a new date in the system prompt, gets
the same splice. So the digest covers the prompt's tokens. It omits `max_tokens`, which changes no token and which the gateway
lowers when it moves a stream. The status is 400, because OpenAI's SDK retries 409.
