# Moved streams with long prompts failed in the prefill queue

**Found by** a language model that tested the core. A pause of 0.6 s moved about 20 streams of 30,000 tokens to one rank, and
12 of them got "no output arrived by the deadline".

**Cause.** A moved stream's default deadline ignored the queue.

**Fix.** Without a client's timeout, the deadline of a response that has begun does not run while a working instance has its
prefill. A silent or stalled instance is still left.

**Test.** `MovedResponseAfterALongQueue.*` failed before the fix. The tester's script now
completes 40 of 40.

**Cost.** The longest gap in that run was 78 s, on one CPU. Staying with the paused worker would have been faster, but the
gateway cannot know that it will resume.
