# A chat stream with the prompt's token ids could not move

**Found by** a language model that tested the core cluster.

**How it showed.** With `return_token_ids` and a field that prevents a handoff, 16 of 16 chats ended with an error event after a kill.

**Cause.** Such a stream moves by comparison with a repetition, which knew `prompt_token_ids` only inside a choice. A chat has them outside.

**Fix.** They are compared there too, and the client gets them once.

**Test.** `MovedStream.ComparesThePromptIdsOfAChat`. All 160 streams of the tester's script complete (one run). It was not run with vLLM.

**Cost.** The gateway keeps those ids for as long as the stream lasts.
