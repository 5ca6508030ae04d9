# A `chown` or a hard link stops a starting instance

**Found by** a language model that tested the connector, with real engines. It follows from the fix in
[checkpoint-replaced-at-start.md](checkpoint-replaced-at-start.md).

**Symptom.** A `chown` of a checkpoint file to the group that it already has, or a hard link to it, made a
loading instance exit. By reasoning, Kubernetes does such a `chown` when another pod with `fsGroup` mounts the
same volume.

**Cause.** Both change `ctime`, and that is the only trace of a `cp -p` over a file of equal size and `mtime`.

**Not fixed.** Ignoring `ctime` brings back wrong answers. inotify distinguishes the two, but sees no write from
another host. Hashing the loaded parameters instead would start an instance that matches none of its peers. The
refusal stays, and a restart succeeds. The error and the manual now name the condition, and the vLLM manifests
set `fsGroupChangePolicy: OnRootMismatch`. No kubelet was run.

**Test.** `test_metadata_change_of_a_checkpoint_file_during_startup_is_allowed` is an expected failure.
