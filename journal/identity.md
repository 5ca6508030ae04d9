# Names, addresses and fingerprints

## Problem
The trackers assumed that a name always returns, and that whoever claims it last is right. A drained
pod stayed listed for 10 minutes. With host-wide verdicts, a pod that was replaced under a new name kept
its host out for 601 s. Two processes that claimed one rank displaced each other for ever, with a vote
each time. A decode worker with another model was used, and returned wrong text.

The options below were compared by reasoning, and the chosen ones were tested in the simulator.

## Two claimants of one rank
| Option | Assessment |
|---|---|
| The newer process wins | This was the defect. |
| The older process wins, by start time | A paused predecessor that resumes would displace its replacement. |
| The live holder keeps the rank (chosen) | A replacement waits only until its predecessor is lost, which is at most one heartbeat timeout. It gets an error only if the holder outlives that. |

A restarted tracker can see the duplicate first. So a rank that a majority refuses says so in its
heartbeats, and then yields at the other trackers too.

## Which fingerprint is right
| Option | Assessment |
|---|---|
| The trackers are configured with one | They would have to restart for each change of model, and all nodes would change at once. |
| The most common one | It flips in the middle of a rollout, and takes the old half out of service. |
| The first one seen | Trackers disagree after a restart. |
| None; each gateway uses the nodes that have its own (chosen) | Two models can serve side by side. A node is in error only if no gateway would give it work. |

A wrong setting on one role therefore stops its rollout at the first node, which never becomes ready.

## Host-wide verdicts
A pod that has lost a process may never return, and the trackers cannot know. If its siblings still
send heartbeats and pass probes after 5 s, the host evidently works, so they return. They return at once
if the host starts a new pod. A pod that is quarantined but alive still keeps its host out, because its
failing probes are current evidence.

## Addresses that cannot work
Refusing a loopback address in the constructor would also refuse a fleet on one machine whose trackers
have DNS names. So the tracker decides: it refuses only if it listens beyond loopback and was reached by
such an address. Any other wrong address shows in the first probes, and a rank is not registered before
one has passed.

## The secret
The server used to send its proof first, so anyone who could connect could test guesses offline. Simply
swapping the order adds a round trip to each connection, inside a 300 ms silence timeout. Instead, the
client's first message carries a proof over its own nonce for each of its secrets. That message can be
replayed, so it only entitles the client to the server's proof, and the third message still
authenticates it. Because the client offers all its secrets, a rotation needs two rollouts and no notion
of a primary secret.
