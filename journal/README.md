# Journal

Each file here records one design decision: the problem, the options with their figures, and the wrong guesses.
A file describes the code of its day, and [docs/](../docs) describes today's. [bugs/](bugs) has one report for each bug.
Every tester, reviewer and developer in these files is a language model. The *target fleet* has 64 pods of 8 ranks and 200 decode workers.

## The main job and its measurement

- [Where the time goes](where-the-time-goes.md)
- [The baseline commit](baseline.md). For the first release only.
- [Timed devices](timed-devices.md)
- [The load generator](load-generator.md)
- [Following the slowest affected request](failover-at-peak.md)
- [Measuring a fallback storm](storms.md)
- [The whole fleet on real machines](real-machines.md)
- [The single serving path on separate machines](many-gateways.md)
- [A chat benchmark for vLLM on CPUs](chat-benchmark.md)
- [What an idle fleet costs](idle-cost.md)
- [The CPU time of a turn](turn-cost.md)
- [The large targets on a hundred machines](full-size-runs.md)
- [The cheaper turn against the release](speed-comparison.md)
- [What a long turn costs in the gateway](long-turn-cost.md)
- [What a long turn costs in the engines](engine-turn-cost.md)
- [The costs of tokens and of periodic traffic](periodic-traffic.md)
- [Throughput beyond the limit](throughput-limit.md)
- [The misses of the fault goodput](fault-goodput-misses.md)
- [Conversations in the load generator](conversation-traffic.md)
- [The fake engines' prefix cache](fake-prefix-cache.md)

## Histories

- [Knowing where histories are](prefix-index.md)
- [Using the decode instance's history in place](history-in-place.md)
- [The collapse of a fleet with long histories](cache-collapse.md). Its rule for staying is **superseded** by [history-failover.md](history-failover.md).
- [Failover of long conversations at full size](history-failover.md)
- [How a history moves between instances](history-transfer.md)
- [Planning history loads](history-plans.md)
- [A wrong history must change the fake model's text](fake-history-state.md)
- [History loads inside vLLM](vllm-history-loads.md)
- [Restoring the second copy of a history](history-copies.md)
- [Histories in a rolling replacement](planned-rolls.md)
- [Caches that hold only a part of the sessions](partial-caches.md)
- [The estimate of a route on real vLLM](route-estimate.md)
- [Ten fault kinds on real vLLM, and the phases of their delay](vllm-fault-phases.md)
- [The slowest requests in flight, with real step times](slowest-requests.md)

## Liveness

- [A gateway behind a congested link](congested-gateways.md)
- [Who tells whom that a pod is dead](liveness-topology.md)
- [Fixed against adaptive timeouts](timeouts.md). Its values are **superseded** by [silence-and-death.md](silence-and-death.md).
- [Silence quarantines a pod; only longer silence makes it dead](silence-and-death.md)
- [Timeouts on a network that loses packets](lossy-networks.md)
- [How a restarted tracker catches up](tracker-catch-up.md)
- [What a closed heartbeat connection proves](tracker-faults.md)
- [Names, addresses and fingerprints](identity.md)
- [The stall bound without help from the caller](engine-progress.md)
- [A rank whose compute hangs](hung-compute.md). **Superseded** by [engine-progress.md](engine-progress.md).
- [Name lookups](name-lookups.md)
- [Leases on the sources of decode instances](decode-pod-leases.md)
- [Trackers for 640 pods](tracker-scaling.md)

## Data path

- [Zero-copy sends](zero-copy-sends.md)
- [Revocable sends: an engine's memory without a copy](revocable-sends.md)
- [Tuning the data path](data-path-tuning.md)
- [Fewer wake-ups, and what else was tried beyond the bare loop](data-path-wake-ups.md)
- [The size of the receive buffer](data-path-socket-buffers.md)
- [The default congestion control, and the cost of a send between hosts](congestion-control.md)
- [A load whose offer never comes](missing-offers.md)
- [Tickets, holds and tensors for a real engine](scheduler-tickets.md)
- [Default pool sizes and prefaulting](pool-sizing.md)
- [The UCX transport](ucx-transport.md). **Superseded:** the transport is removed.
- [How completions reach Python](python-completions.md)
- [An RDMA transport](rdma-transport.md)
- [Sending state layer by layer](layer-order.md)
- [Sending and checksumming on several threads](send-threads.md)
- [The order of the staging memory](staging-order.md)

## Placement, admission and rescues

- [Admission, placement and the order of local prefill](admission.md). **Partly superseded:** the reserve holds, but its switch is removed.
- [One admission controller](admission-controller.md)
- [Refusing work when the bottleneck is not prefill](overload.md). **Superseded** by [admission-controller.md](admission-controller.md).
- [The overdue limit, and a gateway's own CPU](overdue-limit.md)
- [Admission while the reserve's speed is unknown](unmeasured-reserve.md)
- [Decode steps and measured costs on a decode worker](decode-step.md)
- [The fast stall path against hedging](hedging.md)
- [Rescuing a long prompt within half a second](second-attempts.md). **Partly superseded** by [serving-path.md](serving-path.md): a second attempt uses one instance.
- [Abandoning a slow transfer within half a second](slow-transfers.md). **Partly superseded** by the one rule of [lost-time.md](lost-time.md).
- [When a handoff has lost time](lost-time.md)
- [Late rescues on vLLM](late-rescues.md)
- [Degraded pods](degraded-domains.md)
- [The first second of a slow pod](suspect-pods.md)
- [Pooling the gateways' evidence against a pod](pooled-outliers.md)
- [Finding decode workers that a gateway cannot use](worker-rotation.md)
- [The time of a chat turn on vLLM](chat-turn.md). Its rule for local suffixes is **superseded** by [history-in-place.md](history-in-place.md).
- [Auditing the rules of the policy, the agents and the gateway](serving-rule-audit.md)
- [Overload with conversations](conversation-overload.md)
- [Waiting instead of refusing](waiting-instead-of-refusing.md)
- [The limits of an instance](instance-limits.md)
- [Time that a request itself needs](request-time.md)

## Gateway

- [One serving path](serving-path.md)
- [The gateway in front of vLLM](vllm-gateway.md). **Superseded** by [serving-path.md](serving-path.md).
- [Streaming tokens from the gateway](token-streaming.md)
- [Framing and headers for clients that we do not control](http-clients.md)
- [How gateways call the fake engines](engine-protocol.md)
- [Failover behind another router](router-proxy.md)
- [vLLM's other routes, headers and adapters](vllm-routes.md)
- [Proof that a moved stream is that of one instance](stream-resume.md). **Superseded** by [repeated-streams.md](repeated-streams.md).
- [A moved vLLM stream had text that no instance generates](repeated-streams.md). **Superseded** for most streams by [stream-replay.md](stream-replay.md).
- [The parts of a gateway's request](decode-attempts.md). Its move rules are **superseded** by [decode-hedging.md](decode-hedging.md).
- [Keep-alive comments](keep-alive-comments.md)
- [Names that select what runs](request-identity.md)
- [A request whose tools vLLM runs is not repeated](requests-with-side-effects.md)
- [Second decode attempts](decode-hedging.md)
- [One budget for recovery](recovery-budget.md)
- [The open bugs and the conditions of the request path](request-path-audit.md)
- [Replaying a stream's tokens inside vLLM](stream-replay.md)
- [A gateway on several cores](gateway-threads.md)
- [What a gateway pays for the other gateways' turns](update-batches.md)
- [Several models, and several versions of one](several-models.md)
- [Phases, causes and spans](request-phases-and-spans.md)
- [One scaling signal for each role](scaling-signal.md)

## vLLM connector

- [The states into which the connector puts vLLM's batch](batch-state.md)
- [What a replay compares](replay-digest.md)
- [Getting a real vLLM to run without a GPU](vllm-engine.md)
- [The connector's design](vllm-connector.md). Its time of the offer is **superseded** by [connector-parts.md](connector-parts.md).
- [Overlapping vLLM's prefill with the transfer](connector-parts.md)
- [When the connector frees a page](page-lifetime.md)
- [Unequal rank counts and cache groups](cache-layouts.md)
- [Data parallelism](data-parallelism.md)
- [Draft models](draft-models.md)
- [Identifying KV state by content](state-identity.md)
- [The connector accepted features whose answers nobody had compared](unverified-model-features.md). **Partly superseded** by [compared-architectures.md](compared-architectures.md).
- [From a staged load's last byte to its first step](staged-loads.md)
- [The first run of staging on a GPU](staging-on-a-gpu.md)
- [The GPU path beside NIXL, Mooncake and a fused kernel](gpu-against-peers.md)
- [How many published recipes the connector accepts](recipes.md)
- [A wheel that loads next to PyTorch](wheel.md)
- [The instance turns every abort into an error](aborts-fail-in-the-instance.md)
- [Accepting only compared architectures](compared-architectures.md)
- [Supporting vLLM 0.36 beside 0.33](vllm-0.36.md)

## Cluster, tests and checks

- [Running 783 processes from one launcher](launcher.md)
- [Network faults without root](fault-injection.md)
- [The scheduling class of fake compute](compute-priority.md)
- [Output that never blocks](nonblocking-output.md)
- [What `check` trusts](promise-check.md)
- [Aligning the clocks of several machines](clock-alignment.md)
- [The seeded simulator](simulator.md)
- [Simulating the one serving path](simulated-serving-path.md)
- [The size of the SPIN models](spin-models.md)
- [System tests](system-tests.md)
- [Tests on virtual CPUs that lose time](stolen-cpu-time.md)
- [Detecting one wrong block in a real engine](wrong-block-oracle.md)
- [The schedule of CI](ci-schedule.md)
- [The independent promise check](independent-check.md)
- [An independent check of the library alone](independent-check-library.md)
- [The independent check of the cluster under external faults](independent-check-cluster.md)
- [Independent check of the promises on the single serving path](independent-check-serving-path.md)
- [The independent check of history loads, hedges and RDMA](final-check-fake.md)
- [The independent check of replays and history loads on real vLLM](final-check-vllm.md)
- [Independent review of the single serving path](independent-review-serving-path.md)
- [An oracle for requests whose decode worker fails](failover-oracle.md)
- [System tests on timed devices](system-tests-on-timed-devices.md)
- [Restoring the weakened tests, and running them under stolen CPU time](restored-tests.md)
- [The Helm chart](helm-chart.md)
- [The large targets](large-scenarios.md)
