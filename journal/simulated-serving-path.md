# Simulating the one serving path

## Problem
The seeds covered only the fake model's gateway. The one in front of vLLM had a mock engine, one
gateway and no random faults, and it failed accepted requests without any fault.

## Choices
- **Clients speak HTTP on a second network without delays or faults.** On the cluster's network, a
  broken client connection would have needed an exemption for each fault of the gateway.
- **An API server is a relay in a process of its own.** A wrapper of streams can hold bytes, but
  cannot answer one multiplexed request with 503. Only seeds with such a fault pay for the relay.
- **The resume of multibyte text is tested on the adapter alone,** because the fake model's text is
  ASCII. That made 2,000 seeds take a second. Seed 193 found a second correction that was refused.

## What the seeds found
The first 5,000 seeds had 90 failures.

| Defect | Fix |
|---|---|
| A dead pod's listing hid the pod that had taken over its addresses (about half of the failures). | Prefill instances are keyed by pod and address. |
| A cancellation overtook its request, whose offer then leaked. | The agent remembers cancellations above the gateway's first open dispatch. |
| After a reconnect, a running request was never polled, and hung if the engine had restarted. | Dispatch ids outlast the connection. |
| A dead data connection stayed open, because each load on it was rescued just before its timeout. | It closes when its last read ends while it is unresponsive. |
| The fake engine used a load that completed while it was being cancelled (4 in 60,000). | `finish_load` says whether the state may be used. |
| Reservations used the speed of a device without streams, and left no time for the way back. | The stated speed is an upper bound, and the margin is 100 ms. |
| A hung device made a default deadline 222 s long. | Deadlines use the base speed. |

## What the named tests found
- A request that crashed its instance after one token took down all four, because output reset its
  failure count. Output must now last a second. Three instances can still be lost to one request: a
  lower limit would fail the other streams that happen to move with it.
- With three of four instances answering 503, 25 of 30 requests used up that count. A 503 no longer
  counts.
- A decode instance behind an MTU black hole cost each request 1.6 s. The request now moves under the
  rescue budget and keeps its handoff, so a 400 ms prefill ends within 450 ms.
- A pod that paused for 2 s stayed degraded for 7.6 s afterwards. Trials now start 0.5 s apart and
  back off to 4 s. A fixed interval of 1 s would give a broken pod a quarter of 4 requests/s.
- A pod 30 times too slow was never degraded, because requests left it on arrival without a failure.
- With a 1.2 s timeout, 9 of 2,000 requests were refused: local prefill reserved the time to detect a
  failure, during which it keeps running.

## Wrong guess
I first required a transfer from the first request to the recovered fleet. A connection from before a
power loss, or a consumer's back-off, can rightly cause one more fallback. The check now requires an
unbroken series of transfers, and no refusal at all.

## Open
Seeds share CPUs only where accepted requests may fail. With shared CPUs in the others too, 65 of
5,000 seeds missed a deadline, among about 850 such seeds. In the three that I read, a request with a
tight timeout was admitted for local prefill, and then ran late. The simulator gives decode workers
no priority over ranks, so it is harsher than a real machine.
