# A stream past its deadline was cut although another instance had room

**Found by** a language model that reviewed the design.

**Cause.** `select_action` checked the timeout before the alternative. So two attempts that were silent for 350 ms ended a late stream.

**Fix.** A start comes before that timeout. A first version also suspended the timeout while the recovery budget deferred the search. A tester
then saw streams without a token or an error 11 s after their deadline, so a late stream that gets no token of the budget is cut.

**Test.** `SelectAction.LateStreamTakesAnAlternativeBeforeItsTimeout` and `Recovery.StreamThatWaitsForTheBudgetEndsByItsDeadline`.
