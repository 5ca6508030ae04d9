# The help of `bench-transfer` named an option without an effect

**Found by** the language model whose change made `borrow_caller_memory` ineffective. `--memory borrowed` still claimed to measure it.

**Fix.** `borrowed` is a former name of `caller`, and the separate mode is gone.

**Test.** `test_help_names_no_option_that_has_no_effect`. **Cost.** None.
