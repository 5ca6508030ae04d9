# An `up` whose directory was moved deleted another's `cluster.json`

**Found by** a language model that followed up leads. After `mv run run.old` and a new `up` in `run`,
the old launcher overwrote the new `cluster.json`, and removed it at its exit.

**Cause.** The lock followed the directory, but the launcher used the path.

**Fix.** The launcher keeps a descriptor of the directory, and reaches `cluster.json` and `control.sock` through it.

The nodes still use paths. They take the move for a rotation, and append to files at the old path.

**Test.** `test_up_whose_directory_was_moved_leaves_the_next_one_alone`. **Cost.** One descriptor.
