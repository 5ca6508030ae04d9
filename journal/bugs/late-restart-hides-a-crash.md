# A restart that was listed late hid the node's next crash

**Found by** a language model that tested `check`. An imported `restart` had a time 55 ms after the node's start, instead of before it.
`check` said `held`, although an unlisted crash 6 s later lost 9 streams.

**Cause.** A restart lasts until the node's next start, which was the one after that crash.

**Fix.** That start does not count if the node had started within 2 s before the listed time, and the same process still wrote an event
more than 2 s after it. Without the second condition, two quick restarts would give a false violation.

**Test.** `RestartThatIsListedAfterItsStartDoesNotLastUntilTheNextOne`. **Cost.** One pass over the events for each node of an imported restart.

**Limit.** The manual requires a time before the fault. An entry that is more than 2 s late, or a crash within 2 s of it, is still excused.
