# The load generator

It has to hold 30,000 streams at 20 tokens/s and send bursts of 3,000 requests/s on time, next to the
cluster that it measures. All figures are from one vCPU of an AMD EPYC virtual machine, over loopback,
while compilers kept the other CPUs busy (load average 35 to 50 on 32). A quiet machine was not measured.

## Processes, not threads

A process may have 20,000 descriptors, so threads cannot hold the streams. The workers are forked before
the cluster starts, while there is one thread and no descriptor to inherit, and write fixed-size results
into shared memory. A worker keeps only a hash of each text. The references are computed afterwards,
because at full size one reference writes 300 MiB.

The first version sized the workers for three times the planned number of open streams. A saturated
cluster then held 20,000 requests open where a few hundred were planned, and 2,142 requests failed in the
client. The count now assumes that every request stays open until its deadline.

## The cost of a token

The expectation was 3 to 4 us. With about 3,000 streams from a real gateway (586,055 token events), it is 12 us,
so 600,000 events/s take about 7 cores. In a profile, 66% is kernel time: `recv`, and the ACK that each
`recv` sends and that loopback processes on the same CPU. Boost.JSON, with a stack buffer, takes 10%.

The guess was that Asio's wake-up and its extra failing `recv` for each token mattered. Commit 530410d
reads all sockets from a private epoll set once each millisecond instead, into one buffer. Six alternating
runs of each, in CPU seconds:

| Reader | User | System | Total | Gateway (last three runs) |
|---|---|---|---|---|
| One Asio read for each stream | 2.24 to 2.49 | 4.47 to 4.90 | 6.71 to 7.39 | 6.84 to 7.45 |
| Batches each millisecond | 1.82 to 2.10 | 4.97 to 5.50 | 6.79 to 7.51 | 6.93 to 7.35 |

It gained nothing and made token times 1 ms coarser, so it was removed. A worker takes 2,500 streams.

## Sending on time

Bodies are serialized up to 250 ms ahead. Preparing all of them would take 2 GB for a fleet run. At 3,000
requests/s with 2,400-token prompts, one worker's send lag was 1.9 ms at p99.

Each request has its own connection, so that a gateway closing an idle one cannot look like a lost request.
With two stub servers that held each stream for 11 s, the lag stayed under 50 ms for 9 s and then jumped to
4.7 s. That is when each server had about 14,000 connections, half of the ephemeral port range: `connect`
tries every even port before an odd one. Setting `IP_LOCAL_PORT_RANGE` on the socket turns that preference off.
A kernel without that behavior needs a gateway for each 14,000 streams.

| 32,766 open streams, two runs each | Send lag p99 | System CPU |
|---|---|---|
| Default | 4,064 and 4,481 ms | 8.8 and 9.1 s |
| With the option | 11 and 14 ms | 5.2 and 5.4 s |
