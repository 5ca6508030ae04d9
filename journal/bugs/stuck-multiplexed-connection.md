# One stuck connection took a healthy worker out

**Found by** a language model that tested the core cluster.

**How it showed.** After a firewall had dropped the one flow to a worker's API, every later request to it
failed, although new connections worked.

**Cause.** The client replaced its connection only when it was closed or idle.

**Fix.** If a caller gives up after 200 ms without any input, later requests use a new connection. Open
exchanges keep the old one.

**Test.** `ClientTest.ARequestDoesNotFollowOneThatWasGivenUpOnASilentConnection`.

**Cost.** A needless handshake after some cancellations. Requests fail until the first of them is given up.
