# A scenario's paths were relative to the working directory

**Found by** a language model that followed up leads: `bench` could not open a `secret_file` beside its scenario.

**Cause.** Only settings files resolved their paths. **Fix.** Scenarios do too, as the manual says.

**Test.** `test_paths_in_a_scenario_are_relative_to_it`.

**Cost.** A scenario that relied on the working directory needs another path.
