# How a restarted tracker catches up

## Problem
A vote must be final, but trackers keep no disk state. If A and B vote against incarnation N, and A
restarts and vouches for N together with C, a consumer holds a valid lease on a dead pod and the 2 s
exclusion is broken.

## Options
These were compared by reasoning, before any code ran.

1. **Ask the peers.** The restarted tracker adopts the highest vote that the others hold. A vote of
   two out of three may live only on B, so A has to hear from *both* peers. With one tracker down for
   good, a restart of a second one would then end all transfers until the first is repaired. It also
   needs a peer protocol and a bootstrap rule for a cold start.
2. **Write votes to disk.** An fsync on the path of every verdict, and a volume for each tracker.
3. **Treat the first incarnation seen as voted against.** Safe, but at a cold start all three
   trackers would do it, and every pod would be declared dead once.
4. **Refuse to vouch for it, without voting** (chosen). The tracker keeps two watermarks,
   `voted_through` and `vouches_above`. On first sight of a rank it raises only the second, and tells
   the pod to take a higher incarnation. Any forgotten vote named an incarnation that the pod had
   already reached, so it is never contradicted. No peer is needed, and the cost is one message
   exchange with each rank.

## Details that mattered
- Vouching has no upper bound. With one, a ticket issued just after another tracker's bump would find
  no majority until the pushes arrived, and a tracker restart would cause fallbacks.
- A rank builds its registration after the connection opens. A registration queued earlier could
  carry an incarnation older than the forgotten vote.
- A rank causes one vote for each loss. The first draft voted whenever a rank was silent and the
  incarnation was new, which loops forever while its siblings keep taking new incarnations.
- Ranks replace a connection on which a tracker has been silent for 1.5 s. Two trackers that resume
  from a pause would both read those closes and declare every pod dead. A goodbye message before the
  close does not survive a partition, so the tracker distrusts closes for 2 s after it notices its
  own pause or isolation.
