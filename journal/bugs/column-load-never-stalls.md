# A load by column outlasted 2 s without a byte

**Found by** a language model that tested the library. After the first column, a proxy dropped the payload, or the engine
published nothing more and reported progress on other work. Only the load's own timeout ended it.

**Cause.** Every pong of a working engine counted as progress of a read by column, because a layer of a long step can take
longer than the stall timeout. Promise 3 has no such exception.

**Fix.** After its first byte, only payload is progress for any read. So that long steps do not stall their loads, the vLLM
connector publishes a step's layers only when its rate so far predicts the step's end within 0.75 s.

**Tests.** `Columns.ProgressOnOtherWorkDoesNotKeepALoadThatHasAColumn` and
`test_long_step_publishes_layers_only_shortly_before_its_end`. `SlowColumnOfAWorkingEngineIsNoStall` asserted the bug.
`EachColumnRestartsTheStallTimeout` replaces it, with columns that are 1.5 s apart instead of 5 s.

**Cost.** Only the last 0.75 s of a step overlap with the transfer. A load falls back if the prediction is 1 s too short, for
example when most of a long step follows its last plain attention layer. It also does if an older prefill instance
publishes layers over 1.7 s apart, so with steps that long, upgrade the prefill instances first.
