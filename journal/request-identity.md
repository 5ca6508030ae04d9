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

## Media
The connector already put the tensors' hash into the engine's keys. But the API server's preprocessor cache comes first,
and on a hit it discards the request's own image.

| Option | Result |
|---|---|
| Remove `uuid` in the gateway | Other routers and direct clients keep the bug. |
| Scope `uuid` by `cache_salt` | Clients without a salt share one scope, and a tenant's own reused name still selects old bytes. |
| Turn the preprocessor cache off | Correct, but every turn of a conversation preprocesses all its images again. |
| **Drop the `uuid` in the instance's renderer** | vLLM then hashes the content, and the cache keeps working. |

An item with a name and no content gets 400. Behind a gateway it only ever worked if the same instance was chosen again.
The same holds for the metadata that stands for a separate encoder's output, whose key vLLM's example proxy takes from the client.

A search for other client-chosen keys found two more:

- `/inference/v1/generate` takes preprocessed tensors with `mm_hashes`. The engine core overwrites the entry of that hash, so
  a client could replace the pixels that everyone else's later requests get for a known image. The hashes now come from the tensors.
- The Rust frontend passes the `uuid` on as the identifier, which the connector kept for an encoder cache connector. This was read, not run.

These are harmless: request ids get a random suffix, stored responses are refused at the gateway, adapters are hashed, and the EXIF
`ImageID` counts only as a Python object, which no file produces. `VLLM_MEDIA_CACHE`, which is off by default, caches downloads by URL.
