# What a replay compares

## Problem

The digest in a stream's records had the prompt, the media and five sampling defaults. In rollouts of other settings, moved streams
[completed with an answer that neither version gives](bugs/rollout-mixes-two-versions.md). A list of what matters cannot be shown to be
complete, and vLLM adds fields in each release.

## Decision

`_replay_digest.py` hashes every field of `SamplingParams`, `EngineCoreRequest`, `VllmConfig` and `ModelConfig`, except those that it lists
with a reason. `test_replay_digest.py` fails for a field that is in no group, and at run time such a field is compared.

| What | How it is covered |
|---|---|
| Weights, quantization, vLLM's release | The fingerprint, which the gateway compares. `test_fields.py` classifies the nested configurations. |
| The API server's flags that act before the engine: templates, defaults, tool grammars | They are resolved in the prompt and the sampling parameters. |
| Those that act after it: parsers, `--return-tokens-as-token-ids` | All tokens pass through the new parsers, and the gateway compares the events. The response is then the new instance's rendering of tokens that both instances select. |
| The tokenizer | Its vocabulary is hashed at start-up, because grammars depend on it. |
| Media | The engine core's content digest, in the generation report. vLLM's own hash depends on the model's path, and omits the server's processor settings. |
| `max_tokens` | The records have it, and a replay [restores it](bugs/moved-stream-ends-at-a-lower-limit.md). |
| `thinking_token_budget` | [Restored](bugs/replay-loses-the-thinking-budget.md), or not replayed. |
| Lossy speculation (`synthetic`, `fly`) | Not replayed: tokens depend on the proposals. |
| Custom logits processors | Not replayed, unless each class has `supports_replay = True`. |
| Plugins | [Their code or versions](bugs/plugins-outside-the-replay-digest.md) are hashed at start-up. |

| Option | Why not |
|---|---|
| Add the missing fields to the list | It was the method that failed. |
| Hash the command line | Every rollout, and each instance's own `--seed` or port, would end all moves. It also misses `generation_config.json`. |
| Put `max_tokens` in the digest | Chats without a limit derive it from `--max-model-len`. A rollout of that flag would end their moves, although nearly all stop far below it. |
| Compare `reasoning_config` only for requests with a budget, and so on | Each condition is another claim about vLLM. A declined stream stays on its draining instance, so the gain is small. |
| Trust logits processors, which must survive a preemption anyway | vLLM's own budget state did not survive one. |

## The repetition cannot mix versions

A repetition's instance gets only the original request. Its output must begin with all delivered text of each choice, so a complete response is
wholly its output. Chunks with anything but text, such as log probabilities, exclude a repetition. Once it delivers, the gateway drops the records,
so no later replay combines its text with the first instance's tokens. Only the token limit could still differ from the one with which the stream began.

## Upgrades

The format version is 2. Each release declines the other's records, because the old digest proves too little. During an upgrade, a sampled stream
therefore moves only within its release, or ends on its draining instance. A greedy one can be repeated on the other release, unless it has media.
The validation digest differs between the releases, so a new gateway selects the right ones. Upgrade gateways first: an old one counts each declined
replay as an error of that instance, and tries only `max_failed_attempts` of them.

One run with vLLM 0.33 had two decode instances of each release. One of each was killed, and all 8 moved streams went to the other instance of their
release at the first try. When the last old instance was killed, its 6 greedy streams were repeated on a new one, and its 4 sampled ones ended with an
error. No instance was degraded.

## Checks with real instances

`tests/vllm_fleet/test_replay.py` passed on 0.33. On the patched 0.36, 50 of 51 tests passed. In the other, two of 23 sampled streams with three choices
were equal. Its bias ends a choice at the first token with a probability of 0.16, which gives two equal streams in about 0.5% of the runs. The failed
run did not print them, so that cause is unconfirmed. Another 322 such streams were all distinct.
