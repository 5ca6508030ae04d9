# A queued second attempt ignored an instance with room

**Found by** a language model that tested the fleet. One worker paused, and a request's second attempt waited in a queue for 460 ms,
until it was too late. Another worker admitted seven new requests meanwhile.

**Cause.** After a start on an instance that seemed to have room, no alternative counted as ready for 1 s. That limit keeps a request
from alternating between such instances, but the first hedge of a silent attempt started it too.

**Fix.** Only a start that required a ready instance begins the interval.

**Test.** `SecondAttempt.LeavesItsQueueAtOnceForAnInstanceWithRoom`. The fleet's failure was seen once, and has not been reproduced.

**Cost.** A request that is queued a second time still waits 1 s before it tries a third instance.
