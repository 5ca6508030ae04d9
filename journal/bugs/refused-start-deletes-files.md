# A `bench` or `up` that did not start had already deleted files

**Found by** a language model that tested the operator's tools. A `bench` with a mistyped `--secret-file` removed
all nine files of the earlier record, and a second `bench` in a busy directory removed two files of the running
one. An `up` whose port was taken removed the earlier logs, and the operator's `logs/gateway-nginx.log`.

**Cause.** Both commands cleaned their directory first, and validated and locked afterwards. `up` matched
file names by prefix.

**Fix.** `bench` locks its directory, writes into a subdirectory, and renames the files when the run is
complete. Only moving the clean-up after the validation would still have lost the record to Ctrl-C.
`up` removes node files after it has reserved its ports, and matches whole names. A directory without
`launcher.lock` has never held a cluster, so `up` refuses to overwrite anything in it.

A second tester broke the first version twice. The launcher left the secret's length to the nodes, so a short
secret still cost the earlier logs. And `bench` renamed its files before it had merged the events, so Ctrl-C in
that phase left an incomplete record in place of the earlier one. Both now happen first.

A cluster whose nodes fail after they were started has replaced the earlier logs with its own.

**Tests.** The `bench` and `up` tests of `tests/system/test_stored_data.py`.

**Cost.** Both records are on the disk until the run ends. SIGKILL leaves a `new-record-XXXXXX` directory.
