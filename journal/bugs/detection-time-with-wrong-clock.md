# `report` took the detection time from a tracker with a wrong clock

**Found by** a language model that tested the operator's tools. With one wall clock 5 s behind, `detection_ms` was 39 to 223 instead of 419 to 509.

**Cause.** It used the earliest `verdict`, whatever its `uncertainty_ms`. Readmissions had the same defect.

**Fix.** The figures leave out events whose clock has no bound. On several machines they also count the consumers' views, and
take the event that had certainly happened soonest.

**Test.** `DetectionTimeIgnoresATrackerWithAWrongClock`. **Cost.** Such a detection time includes one message delay.
