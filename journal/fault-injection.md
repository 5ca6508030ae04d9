# Network faults without root

## Problem

Partitions, frozen data paths, throttling and corruption have to work for an unprivileged user, reach
hundreds of processes at one instant, and be invisible to the detector that they test.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| nftables or tc | Needs privileges or namespaces, and cannot corrupt a payload past the TCP checksum. It remains useful as an independent check in the system tests. |
| A proxy before each port | Copies every byte twice more even without a fault, so it distorts each measurement. |
| A control RPC to each node | Reaches nodes one after another, and a paused or restarting node misses it. |
| **A `Runtime` decorator that reads a shared memory table** | Chosen. One atomic load for each I/O call, and no timer unless a stream is blocked. A paused node sees the fault with its first call afterwards. |

## Details that matter

- Nodes are numbered so that every target is a contiguous range, and ports identify nodes. A rule is
  then two ranges, and only the connecting side needs to enforce a partition between a pair.
- A partition holds bytes instead of dropping them, because TCP would retransmit them. That is also
  what produces late bytes after an abandon.
- A close is held too. Otherwise a node that gives up on a connection would tell its peer through the
  partition, and detection would look faster than it is. The kernel's close after SIGKILL cannot be
  held, so "partition, then kill" is less silent than a real one. Pausing a pod is fully silent.
- A wait that a fault blocked is never passed to the inner stream, which may be ready already and
  would wake the caller in a loop.
- The table is a sequence lock whose readers keep their old copy instead of retrying, so a launcher
  that is stopped in the middle of a write blocks no node.
- The throttle grants equal allowances every 5 ms. A plain token bucket would let the first
  connection to wake take everything, and the others would look stalled instead of slow.

Measured: a 9.83 MB handoff throttled to 20 MB/s took 0.45 s longer than without the throttle, against
0.49 s by arithmetic; the difference is within the 50 ms decode step. On the simulated network, four
connections each get their share within 4% at 100 B/s and at 1 MB/s.

## New addresses and names

`up` restarted every node at its old address under its old name, and that hid a whole class of defects.
`move` and `replace` reserve new ports, and keep the old ones bound so that no other program on the
machine receives the cluster's traffic.

- **Trackers.** A running node's tracker list cannot change; in Kubernetes it holds DNS names. Editing
  `/etc/hosts` needs root, so a tracker's first port serves as its name, and a decorator maps it to the
  current port through the fault table. This bypasses the library's resolver, and `delay_lookups` does
  too. The rollout tests cover the resolver, with a hosts file in each node's mount namespace.
- **The record.** Events keep the real names. The checker maps `pod/3-r1` to `pod/3` when it reads them,
  instead of teaching every rule about names. That is sound because incarnations start from the wall
  clock, so a replacement's is above its predecessor's.
- **Resets.** A rule in the table would reach an idle connection only at its next read. So the node gets
  a signal, and calls `connect(AF_UNSPEC)` on each of its sockets, which sends a real RST without root.
- **Slow compute** multiplies the CPU time of each kernel, so on a shared machine it also takes CPU from
  other nodes, which a slow GPU would not.

A limit: an old port refuses connections at once, whereas a deleted pod's address is silent. The
rollout tests delete each node's network namespace, and so cover the silent case.
