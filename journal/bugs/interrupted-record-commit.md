# Ctrl-C while `bench` renamed its files left no readable record

**Found by** a language model that tested the operator's tools, in 5 of 40 interrupts near the end of a run.

**Cause.** Stop signals were deferred only during the traffic, so one could end the process between two renames.

**Fix.** `StagedRecord::commit` defers them. An interrupt during the check of the outputs still leaves `new-record-XXXXXX` beside the earlier record.

**Test.** `InterruptDuringTheCommitTakesEffectAfterIt`. **Cost.** Ctrl-C waits for the merge of the events.
