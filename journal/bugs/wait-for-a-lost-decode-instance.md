# The manual understated the wait for a lost decode instance

**Found by** a language model that tested the connector. With no other decode instance, 4 of 4 requests got their error 90 s after the
kill, where the manual said 60 s.

**Cause.** A restart gives a running response the default timeout plus half of its previous limit, which leaves time for a long
prompt. The manual named only the first term.

**Fix.** The manual states both. The wait stays, because the same tester's requests completed after a restart that took 80 s.
There is no new test.
