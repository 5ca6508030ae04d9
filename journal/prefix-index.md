# Knowing where histories are

## Problem

The first index kept the latest 250,000 keys, and each turn recorded 28 of them for a chat or 89 for an agent. With
30,000 conversations a key was gone before its next turn, and the fleet computed over six times the new tokens. Besides:

- Every key of every turn went to every gateway in a message of its own. At 10,000 turns/s that filled a gateway's core.
- Keys were 1/16 of the prompt apart, and none covered the answer. So the suffix of a 70,000-token history was
  overestimated by up to 4,000 tokens, which is three times a typical turn.
- A new gateway knew nothing, and a restarted instance still attracted its old conversations.
- Eviction was judged by an instance's new tokens alone. In an LRU cache, hits displace idle conversations too.

## Design

**Look up many keys, and record few.** A lookup is local and mostly a miss. A recorded key costs memory and a change on
every gateway. So the longest match now counts by itself, without the keys before it.

| Keys | Looked up | Recorded | Finds |
|---|---|---|---|
| Ends of messages | the last 96 | this prompt's and the previous turn's | the next turn exactly, also after an edit of the last message |
| End of the system prompt and tools | 1 | 1 | what conversations share |
| Checkpoints, a quarter apart | all | those beyond the first eighth, at most 10 | any other common prefix, to a fifth |
| Grids of 128 B and 8 KiB, for prompts without an assistant's message | 256 points of each | the last point of each | a growing plain prompt, to 32 tokens or a quarter of its new tokens |

**The answer needs no hashing.** A decode instance is recorded under the complement of the prompt's last key. The next
request looks that key up with the share that ends after the following assistant's message. If the client or the template has
changed the answer, the estimate is one answer too high, and the agent's report corrects it before the plan is final.

**The agent keeps the directory.** It sees the prompts of all gateways, and has one record for each conversation in LRU
order. It sends changes of its key set, removals included, and the whole set on each new connection. That one mechanism
serves a new gateway, a restarted instance and eviction. The set arrives 1,024 keys at a time, each conversation's last key first.

**A prompt is recorded when it arrives,** so that parallel requests follow it, and taken back if it is cancelled early. At first I left such
records, taking a wrong hit for cheap. But a request that four decode instances had refused then seemed cached on all four, and its retry
waited 3 s for a rank that had never started it.

**A turn that stays on its instance causes no message.** The other gateways already route that conversation there, so its
changes wait for the next poll or load report, at most 4 s. Until then they overestimate its suffix by a turn. A prompt of which over a
quarter is new to the directory goes out at once.

**The table** is 512 `boost::unordered_flat_map`s with 16 bytes an entry, so a rehash takes under a millisecond.
Shards of equal size would all double within the same 2% of the insertions, so their shares vary by a factor of 2.

## Options

| Option | Keys for 300,000 agents | Messages to each gateway for a turn | Result |
|---|---|---|---|
| The old keys in a flat table of fixed size | 27 million | 2 | A prototype restored the hits and took 0.29 cores at 10,000 turns/s. It needs 128 MiB for 30,000 chats in any fleet. |
| Only the end of the prompt | 0.3 million | 2 | Not built. It finds no shared prefix, and nothing after an edit. |
| Relay only new keys, and expire by position | about 9 million | 2 | Not built. Keys that are not repeated look evicted, and old ends fill the table. |
| Relay in batches of 100 ms | | about 2 | Not built. An instance has 2 to 5 turns a second at any fleet size, so a batch has one turn. |
| Defer every relay until the response ends | | under 0.1 | Not built. The relay races with the client's next turn, and a lost race costs the history. |
| vLLM's block events | 1.3 billion blocks | | Not built. The gateway would have to tokenize. |
| **A directory in the agent** | **3.6 million** | **0.25, if one turn in 8 is a first one** | Below. |

I first guessed that the number of keys was the cost. With a flat table a key takes 0.25 us, and a message about 20 us.

## Results

Three real gateways served 64 ranks and 24 decode workers on 4 CPUs. Conversations took turns in a fixed order, and caches
evicted nothing. The versions alternated. The client counted events and did not check their text.

| Computed over new tokens | 0.3.0 | Now |
|---|---|---|
| 30,000 chats, three seeds | 6.28, 6.36, 6.42 | 1.00, 1.02, 1.02 |
| 8,000 agents of 135 KB, one run | 25.7 | 1.05 |

Prefill took 4 us a token there, so 90% of the turns ran on their decode instance, and answers had one token. With real answers and
prefill times, `scenarios/chat_conversations.json` gave 1.46 (one run), against 10.2 before; see [cache-collapse.md](cache-collapse.md#at-full-size).

One gateway without requests received 10,000 turns/s of a mock gateway, through 178 real agents (three runs):

| Traffic | Cores |
|---|---|
| 0.3.0, 28 keys a turn | 0.93, 0.95, 0.95 |
| Every turn starts a conversation, 12 keys | 0.51, 0.64, 0.65 |
| One turn in 8 does | 0.11, 0.12, 0.14 |

The polls and load reports of a fleet that really has so many turns come on top. What remains is the messages of first turns.

`microbenchmarks --benchmark_filter='prefix|relayed'`, two runs with 300,000 conversations that share no key:

| | Chat of 10 KB | Agent of 280 KB | Roofline, at an assumed 100 ns a cache miss |
|---|---|---|---|
| Hashing | 4.0-4.5 us | 50-54 us | One copy and one pass: 28 us for the agent at 10 GB/s |
| Keys looked up; recorded | 33; 12 | 222; 12 | |
| One selection among 512 instances | 2.9-3.5 us | 11-16 us | One miss a key: 3 and 22 us in series, and a tenth of that if all overlapped |
| Another gateway's turn: two keys added, two removed | | 0.9-1.0 us | Two misses a key: 0.8 us in series |
| The longest insertion, while the table grows from nothing | 0.3-0.8 ms | 0.4-1.1 ms | |

That process peaked at 135 MiB, for one role. Prefetching might halve a selection, which is 1% of an agent's turn, so I left it.

## What the hash leaves out

vLLM 0.33 drops `x-anthropic-billing-header` text in two places: whole blocks of `system` on `/v1/messages`, and the first line of any system
message's text. It also drops `cache_control`, which clients move to the last message in each turn, `signature` and redacted thinking, and
it renders a string like one text block. The hash follows all of these. An image counts as 1,000 tokens, not as its encoded bytes.

Three rewrites depend on the model's template, which the gateway does not have: later system messages that are merged into the first,
tools that a later message adds or removes, and the reasoning of earlier turns. The gateway then expects too long a hit on the right instance.

## Limits

- The directory errs towards a hit: a record stays while any part may be cached, and the last answer and running requests take no room in
  it. A wrong hit costs a short wait, and a forgotten one the history. Correcting it from reported misses was not built, because one miss that a
  template causes would condemn every older record.
- A cancelled prompt's record is taken back, but the older records that it has displaced do not return.
- The answer to a prompt without messages is not counted.
- `X-Session-ID` only discounts an instance's uncached work by a quarter in the ranking. Taking it as a hit would let a client that uses
  one id for everything distort deadlines and refusals.
