# Status 500 waited for an instance whose API server hung

**Found by** a language model that tested the vLLM integration.

**How it showed.** Two healthy decode instances answered 500 at once. The gateway then asked a third, whose API server was paused, and
the client got 429 after 60 s.

**Cause.** The error needed the answer of every listed instance, even of a last resort.

**Fix.** A stalled, unresponsive or draining instance is not asked for a second opinion.

**Test.** `ErrorClass.InternalErrorOfEveryWorkingInstanceDoesNotWaitForAHungOne`, with a stalled engine. The tester's script was not rerun.

**Cost.** One healthy instance's 500 is final if all others are such last resorts.
