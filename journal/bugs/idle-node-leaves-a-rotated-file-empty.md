# An idle node left its rotated event file empty

**Found by** a tester of the operator's procedures. After two runs of logrotate, `report --events` failed a correct run with three `missing_node`
violations, because a tracker of a healthy fleet writes no events.

**Cause.** The writer noticed a rotation only before a line, so the new file never got `node_start`.

**Fix.** The writer thread of an event file also wakes twice a second.

**Test.** `LineWriterTest.SuccessorOfARotatedFileGetsTheHeaderWithoutAFurtherLine`.

**Cost.** Two wake-ups a second for each node with an event file.
