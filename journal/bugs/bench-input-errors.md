# `bench` refused a length of 0, and printed control sequences

**Found by** a tester of the operator's procedures. A JSON Lines trace with a length of 0 was refused, although the manual counts it as 1. An unknown
key of `traffic` or value of `random_faults.roles` reached the terminal with its ESC bytes.

**Cause.** Only Qwen-Bailian's format allowed 0, and two messages did not escape their text.

**Fix.** Every format allows 0, and both messages escape. A case of the trace test expected the refusal, against the manual; it now uses -1.

**Tests.** `TraceTest.LengthOfZeroCountsAsOne`, and two cases of invalid scenarios in tests/unit/bench/scenario_test.cpp.

**Cost.** None.
