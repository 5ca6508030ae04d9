# Finding decode workers that a gateway cannot use

## Problem
A gateway judged a worker by one rule: 500 ms without input while it had streams there. That missed three
cases. A path that dropped only large packets lost dispatches, while tokens of other streams kept the
connection alive. Idle workers that were paused stayed in the rotation for ever. And a worker that paused
while all trackers were down was forgotten, because it was neither listed nor connected.

## Options
| Option | Why not |
|---|---|
| The worker acknowledges each dispatch | One more message and wake-up for each turn. |
| Each step carries the id of the last dispatch read | Needs empty steps, 20 a second on each busy connection, and does nothing for idle ones. |
| Drop a worker when the trackers unlist it | A fault of the trackers would then stop service. |
| Ping only when nothing else confirms the connection (chosen) | |

These were compared on paper. A ping follows the dispatch on the same connection, so its answer proves that
the dispatch arrived, and the worker keeps no state for it. A first token within 100 ms makes it unnecessary.
Workers now send no empty steps.

- Small messages pass an MTU black hole, so the worker would reconnect and lose the next dispatch too. The
  first ping of each connection is therefore 64 KiB, and the worker gets nothing until it is answered.
- Workers are keyed by address, not by name, so a replacement at the same address has one connection. An
  address can pass to a worker of another model, so the gateway also compares the fingerprint on that connection.
- A worker is forgotten only after 10 s in which it is disconnected and a majority of trackers is up
  without listing it.

In the simulator, with 44 of 48 workers paused, the gateway is down to the other four within 1.6 s and no
request fails. A dispatch that never arrives costs its request under 2 s.
