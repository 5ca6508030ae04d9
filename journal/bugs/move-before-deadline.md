# A running stream failed if it moved just before its deadline

**Found by** a language model that tested the gateway. A stream with a timeout of 3 s that lost its instance at 2.8 s ended
with "no output arrived by the deadline". At 3.3 s it completed.

**Cause.** A move dropped the timeout only if it had passed, although a stream with output has already met it.

**Fix.** A stream that has begun loses its timeout when another instance reports it. Dropping the timeout at the move
itself failed `DefaultTimeouts.StreamOfTheOnlyWorkerFailsByItsDeadline`: without an instance, the error must be in time.

**Test.** `ResumableStream.OutlastsADeadlineThatPassesDuringItsMove` failed before the fix.

**Cost.** Such a stream can end late. One whose deadline passes before the new instance reports it still gets an error.
