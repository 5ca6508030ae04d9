# Calls of `paged::Sender` out of order returned a readable part

**Found by** a language model that tested the library. After a second `publish_part`, or one without `start_part` and
then `cancel_offers`, `take_released_parts` returned a part that a paused consumer could still read. Correct callers were
not affected.

**Cause.** Each of those calls removed the engine's one reference to the part, and one flag could not tell a started part
from a finished one.

**Fix.** A part is pending, started or finished, and only the change to finished removes the reference. Publishing in
another phase throws.

**Test.** `CallsOutOfOrderThrowAndReturnNoReadablePart`. **Cost.** None.
