# A stream failed if its deadline passed between two decode instances

**Found by** a language model that tested the gateway. [The first fix](move-before-deadline.md) left the time until the next instance reports the
request. With real vLLM and a timeout of 3 s, an abort at 2.945 s still ended the stream.

**Cause.** Only that report dropped the timeout, because a stream without an instance must get its error in time.

**Fix.** At the deadline, a stream that has begun goes on if it is on its way to a usable instance, or one can take it.

**Test.** `ResumableStream.OutlastsADeadlineThatPassesBeforeTheNextInstanceHasIt` failed before the fix.

**Cost.** If that instance fails too, the error comes after the deadline.
