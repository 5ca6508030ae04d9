# A close behind pipelined input cancelled nothing

**Found by** a language model that tested HTTP clients.

**How it showed.** A request ran to its end if the client had pipelined 17,000 bytes before it closed.

**Cause.** The server stopped reading at 16 KiB of waiting input, and a close is visible only after all input.

**Fix.** The server reads for as long as a handler runs. Beyond 256 KiB it discards the input, and closes after
the response.

**Test.** `HttpServer.ADisconnectBehindPipelinedInputDestroysThePendingResponse` and
`ClosesAfterTheResponseIfPipelinedInputExceedsItsLimit`.

**Cost.** A client that pipelines more than 256 KiB must send those requests again.
