# Admission ignored the steps that a decode device was running

With steps as long as a real engine's, admitted requests got 503 at their deadline without a fault. A chunk left its reservation
when its step started, so the schedule took the device for free while two queued steps held it for up to 750 ms. Steps of 5 ms had hidden that.

The schedule now starts when the open steps end. A tester's chats with tight timeouts ran for 60 s on 8 ranks and 4 timed decode workers:

| Time of the open steps | Seeds | Admitted and failed | Ended late | Refused |
|---|---|---|---|---|
| None | 4, 5, 6 | 1, 8, 7 | 0, 2, 1 | 93, 145, 53 |
| The queue's estimate, without a margin | the same | 0, 1, 0 | 0 | 63, 176, 78 |
| **With the margin of every reservation** | the same, and 7 | 0 | 0 | 109, 186, 101, 88 |

Each run had about 4,200 requests. The test is `Decode.AdmissionCountsAStepThatTheDeviceCannotInterrupt`.
