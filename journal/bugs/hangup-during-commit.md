# SIGHUP while `bench` renamed its files left no readable record

**Found by** a language model that tested the tools. It signalled `bench` as soon as the earlier `run.json` was gone.
`check` then exited with 2 in 8 of 8 runs. A closed terminal sends that signal.

**Cause.** `StagedRecord::commit` blocked only SIGINT, SIGTERM and SIGQUIT.

**Fix.** It blocks every asynchronous signal. All 8 records of the tester's script are now whole.

**Test.** `StagedRecordTest.HangupDuringTheCommitTakesEffectAfterIt`. **Cost.** Ctrl-Z also waits for the merge of the events.
