# Trackers that lost CPU time declared a silent pod dead after more than 2 s

**Found by** a language model that ran the system tests with 35% of each CPU taken in bursts of up to 300 ms.

**How it showed.** `report` failed a run with `missing_verdict`: a paused pod was quarantined after 0.9 s,
but dead only after 2.1 s.

**Cause.** A tracker measured the 1.5 s of silence on its observed clock, which counts at most 50 ms of each
of its pauses. So pauses that added up to about 500 ms broke the bound.

**Fix.** A tracker's short pauses after a rank's last answer count towards those 1.5 s, up to half of them.
The rank must still be silent for 1.5 s of real time, and for 750 ms during which the tracker ran. A pause
counts only after the tracker has read its sockets again. Quarantine and the grace period after a long pause
are unchanged.

**Test.** `StarvedTracker.DeclaresASilentPodDeadWithin2Seconds`. Its two neighbours require that no vote
comes early.

**Cost.** A rank that shares those pauses with the trackers has as little as 750 ms of running time to answer.

**Still open.** When all ranks are silent, a tracker also needs recent input from a gateway or worker and
from another tracker. If those are paused for over 160 ms, it rightly doubts its own network, and votes late.

**What failed.** Nothing.
