# The summary called fallbacks "local prefills"

**Found by** a language model that tested the operator's tools. `bench` printed "1 by local prefill" for a run with 67 of them.

**Cause.** The number was `fallback_count`, which includes second attempts and excludes planned local prefills. `demo` had the same label.

**Fix.** Both say "fell back". `report.json` was right.

**Test.** `test_summary_calls_the_fallback_count_by_its_name`.

**Cost.** A script that matches the old text must change.
