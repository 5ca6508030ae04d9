# A moved stream mixed the answers of instances with different plugins

**Found by** a language model that tested the replay digest on real vLLM 0.33. A rollout installed a logits processor with
`supports_replay` through an entry point. All 5 greedy streams that moved in a drain completed with an answer that neither version gives.

**Cause.** The digest had only vLLM's configuration, which does not list entry points. It also names a processor or a parser without its
code, so new code under the same name was the same mistake.

**Fix.** `_plugins.py` hashes at start-up the name and the module files of each processor class and its bases, the file of
`--reasoning-parser-plugin`, and the names and versions of the entry points of processors and general plugins. One function lists the
processors for both the digest and the check of `supports_replay`.

**Test.** `test_digests_cover_plugins`.

**Cost.** In a rollout of such a plugin, even one that does not affect tokens, a sampled stream moves only within its version.

**Not covered.** Other modules and data files that a plugin reads, and a general plugin's code, if the version stays the same. Platform
plugins and the versions of grammar libraries are not compared either.
