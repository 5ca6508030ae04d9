# `up` deleted a user's `cluster.json`

**Found by** a language model that tested the operator's tools. In any directory in which `up` had once run, a scenario
with that name was deleted without a message. A `node-settings.toml` was overwritten in the same way.

**Cause.** `launcher.lock` is never removed, and its presence made every file with such a name the launcher's.

**Fix.** The content of both files decides, as for a record, and `control.sock` has to be a socket. `bench` makes the
same check of `cluster/`.

**Test.** `test_up_keeps_a_users_file_where_a_cluster_has_run`.

**Cost.** A `node-settings.toml` to which a user has added a comment has to move out of the run directory.
