# The order of the staging memory

## The problem

Staging memory was ordered by page, so a shard consisted of 8 KiB blocks 64 KiB apart, and one layer of a part had 32 separate ranges.
[Publishing by layer](layer-order.md) would have needed a device copy for each of them.

## Options

| Option | Result |
|---|---|
| Order all staging memory by layer, head and page | Not built: a layer of a part is then 8 ranges, and PyTorch has no strided copy to the host. |
| Let a kernel write pinned memory directly | Not built: it occupies multiprocessors for as long as PCIe takes, and no GPU was available to measure that. |
| Transpose each run of consecutive staging pages in place | Chosen. A batch of layers is one gather and one copy for each run, and one layer of one shard has 256 KiB. |

The scheduler still allocates pages, and now prefers consecutive ones. The block size is that of the prefill instance's shards, so it is chosen for each load.
A recurrent state has one page, which is its own transposition, and is copied whole.

## Result

The gain by itself is small: 13.5 against 18.1 ms after the last layer, and 0.78 against 0.84 CPU-seconds per GB, with overlapping ranges. We had expected a quarter of the CPU time,
as 64 KiB blocks save. But the blocks on the wire still have 8 KiB, so that older instances can verify them. Those figures leave out the device copies, which were the reason for the change.
