# A message that was aborted inside a thinking block did not move

**Found by** a language model that tested on real vLLM: four `/v1/messages` streams ended with "did not repeat the text" after `/pause?mode=abort`.

**Cause.** vLLM closes an open thinking block with `signature_delta` and `content_block_stop` before it reports the abort. The gateway held
back only the second event. So the client had a signature at a position where the replay had more reasoning.

**Fix.** The signature waits for the next event too, as the other events that close an item do.

**Test.** `Replay.MessageThatIsAbortedInsideAThinkingBlockContinues`.
