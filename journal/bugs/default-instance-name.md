# Engine ids with a common prefix gave one name

**Found by** a language model that tested the connector. The engine ids `prefill-0` and `prefill-1` on one host both
became `HOST-prefill-`, and the second instance served 0 of 12 requests.

**Cause.** The default name kept 8 characters of the id, which suits only vLLM's random ids.

**Fix.** It has the whole id, as the manual says.

**Test.** `test_engine_ids_with_a_common_prefix_give_distinct_names`.
With real engines, the two instances served 6 and 5 of 12 requests.

**Cost.** Default names are 28 characters longer.
