# A checkpoint that is replaced while an instance starts

**Found by** a language model that tested the connector. It moved a symbolic link after vLLM had loaded the weights.
The instance had the old weights and the new fingerprint, and 8 of 8 responses were wrong.

**Cause.** The fingerprint comes from a second read of the files. Our first fix compared the timestamps of each
path component with the start time. It stopped the tester's case, but reading it again showed three that pass:
`cp -p` over a file, a link in the middle of a chain, and a renamed directory that then gets a marker file. It
also checked nothing for object storage, and depended on the file server's clock.

**Fix.** The plugin wraps the method with which vLLM's loaders list a checkpoint's files, and records each
file's inode, size, `mtime` and `ctime` before the first read. The second read must list the same files with the
same versions, before and after it, or the instance does not start. Without such a record, the loaded
parameters are hashed. A draft model's files are now selected with that model's own patterns.

**An option that we rejected.** Hashing the tensors during the first read makes every rank read the whole
checkpoint. vLLM also skips tensors in that read, so it cannot show that a new checkpoint has one more.

**Tests.** `test_checkpoint_that_changes_during_startup_is_refused` has the three cases, and
`test_checkpoint_whose_load_was_not_observed_is_not_trusted` the missing record. With real engines, the tester's
script ends with the refusal.

**Cost.** `chmod` or `chown` of a checkpoint file during the start now refuses it, because no timestamp tells them
from `cp -p`. An instance that loads from object storage, or whose `VLLM_PLUGINS` excludes the plugin, matches
only others like it with the same parallelism, and on a CPU it does not start.
