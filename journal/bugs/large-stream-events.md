# One large event cut the stream of a client that kept reading

**Found by** a language model that tested HTTP clients.

**How it showed.** A first event of 650 KB, with the prompt's log probabilities, closed the stream on a link of
20 Mbit/s.

**Cause.** The server took any backlog above 256 KiB for a client that does not read, however new that backlog
was.

**Fix.** That limit applies once the socket has taken nothing for 5 s. A limit of 32 MiB always applies.

**Test.** `HttpServer.KeepsAStreamWhoseEventExceedsTheSocketBuffer` and
`ClosesAStreamWithABacklogAtTheWriteTimeout`.

**Cost.** A client that reads slowly can hold 32 MiB instead of 256 KiB, if its response is that large.
