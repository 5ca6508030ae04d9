# API ports that reset connections failed every running stream

**Found by** a tester. Four workers' API ports accepted and reset connections for 3 s, and 16 of 16 streams failed after 1.5 s.

**Cause.** A probe that timed out counted as an outage of its instance. Each earlier reset then looked like a crash that the request had caused.

**Fix.** Only a refused probe counts, because only that shows that the API server has exited.

**Cost.** The crash of an API server behind a proxy that resets counts only against the limit of ten attempts.

**Test.** `ApiReachability.PortsThatResetConnectionsCountAsNoCrashOfTheRequest`. The tester's 16 streams now complete.
