# The loss of one tracker group went unnoticed

**Found by** a tester of the operator's procedures. A new gateway that reached one of two groups was ready, and answered 404 for three of four
models. When a group lost its majority, four of six pods were unused and no alert was pending.

**Cause.** `FleetWatcher::has_quorum` is true for any one group, and readiness used it. The alert compared all trackers that were up with half
of all configured ones.

**Fix.** `has_all_quorums` decides a gateway's first readiness, and the gauge `tracker_majority` exports it. The alert also fires if it is 0 on
every gateway. A group label on the scrape targets would have worked only with the chart's own jobs.

**Tests.** `test_lost_tracker_group_pages_and_keeps_a_new_gateway_unready`, `TrackerGroups.WatcherReportsTheLossOfOneMajority`.

**Cost.** No new gateway becomes ready while a group is down, as with a single group. Running ones stay ready.
