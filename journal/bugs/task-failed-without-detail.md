# `task_failed` had an empty `detail`

**Found by** a language model that worked on this project's fixes.

**Cause.** Boost's `current_exception_diagnostic_information` omits `what()` unless it is verbose.

**Fix.** The event loop reports `what()` itself.

**Test.** `FailedTaskEventHasTheMessageOfTheException`. **Cost:** none.
