# A declined stream failed although a matching instance was only paused

**Found by** a language model that tested [streams on a shorter context](stream-fails-on-a-shorter-context.md). The cause applies to any rollout
of settings.

**Cause.** A divergence was final unless another candidate was usable or listed, but the trackers unlist a paused instance within a second.

**Fix.** Every instance of the pool is a candidate, unless it has refused a connection or has left after a drain. The pool forgets an instance after
10 s of silence, so the request remembers that one was silent, and waits the usual 60 s.

**Test.** `DeclinedStream.WaitsForAPausedInstanceWithItsConfiguration`.

**Cost.** If the last matching instance has vanished without a drain or a refused connection, the error comes after 60 s. An instance that had been
silent for over 10 s before the divergence is not awaited.
