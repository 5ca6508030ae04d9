# A disk that was full at the end lost a whole `bench` run

**Found by** a language model that fixed [a briefly full disk](bench-on-full-disk.md). The run ended with an error, and kept no request.

**Cause.** `bench` writes the record after the traffic, and held no space for it. The nodes' own events can fill the disk.
We first thought that keeping the staging directory would help, but the first write that fails precedes all others.

**Fix.** `bench` allocates each file before the traffic, and overwrites it. Our first fix released an unlinked file instead, and an
independent tester's log writer took that space while the outputs were checked. The same happened to the token gaps in 1 of
80 runs, so their file is now allocated for appends. The next `bench` frees what a killed one has reserved, which another tester found left behind.
A third showed that this also took foreign files with similar names, so it now requires the exact name and follows no link.
If the events then do not fit, the record stays in its subdirectory, and the error says so.

**Tests.** `test_bench_keeps_its_record_if_the_disk_is_full_at_the_end` and `test_bench_refuses_to_start_without_space_for_its_record`.

**Cost.** The estimate is about twice the record, so a run that would barely fit is refused. A file system without `fallocate`
reserves nothing for the token gaps.
