# Packet loss at one gateway degraded healthy pods for all gateways

**Found by** a language model that tested the core cluster.

**How it showed.** While one of two gateways lost 15% of its packets, the other one degraded a pod for 6 to 20 s at a time.

**Cause.** A prefill agent added up the retransmissions of all its connections, and reported the sum as its own loss. It also relayed the lossy gateway's late results.

**Fix.** The agent reports loss only if it remains when any one connection is left out. It relays no results from a connection that is lossy by itself,
or that alone has recent losses. A first version without that last condition still let one degradation through in a simulated minute.

**Tests.** `PacketLoss.*` and `LossyGateway.*`. The tester's script degraded no pod in two runs of the first version.

**Cost.** With two gateways, both connections must show the loss, which takes longer. With one gateway, the agent cannot tell which end is at fault.

**What failed.** The first simulated test passed without the fix, because its network had no retransmission delay and so counted no loss.
