# A full tmpfs killed the decode workers

**Found by** a language model that tested the operator's tools: 483 of 483 requests failed after SIGBUS.

**Cause.** `fault-table.bin` was sparse and mapped by every node. On a tmpfs, even reading a hole allocates a page.

**Fix.** The launcher allocates the file when it creates it. With the tester's script, 0 of 94 requests then failed.

**Test.** `test_nodes_map_no_sparse_file` in `tests/system/test_full_disk.py`. **Cost.** Under 1 MiB of disk.
