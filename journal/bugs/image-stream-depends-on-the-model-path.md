# A stream with an image could not move to the same checkpoint at another path

**Found by** language models that tested real vLLM 0.33. 3 of 3 streams failed with "it did not confirm the replay".

**Cause.** The replay digest had vLLM's `mm_hash`, which includes the model's path.

**Fix.** The generation report's `model_digest` has the engine core's content digest for a request with media, and the API server hashes none.
A repetition with changed media is now rejected too.

**Test.** `test_media_count_by_their_content`. **Cost.** A stream with media cannot move between this release and the previous one.
