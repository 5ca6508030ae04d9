# A comment line in the secret file was a valid secret

**Found by** a language model that tested the operator's tools. A gateway with a revoked secret and the same first line,
`# kvhandoff cluster secret`, joined the fleet. A file whose only line was a comment also gave a valid API key.

**Cause.** Every line of 16 bytes counted. The key file's check for comments began at two lines.

**Fix.** The handshake skips comment lines, so the program, the library and the connector agree. A comment starts with
`#`, or with `//` or `;` if it has a space (base64 can start with `//`), after any indentation or byte order mark. A
secret of only comments is refused, and so is UTF-16 text, whose comments would not be recognized. The key file refuses a
comment in any position, because the chart hands the same file to vLLM and Prometheus.

Refusing comments in secrets would have stopped such a fleet in its upgrade. [label-as-secret.md](label-as-secret.md) covers
lines without these markers.

**Tests.** `CommentLineIsNoSecret`, `Utf16TextIsRefused` and `ApiKeyThatNoClientCanSendIsAnError`.

**Cost.** A secret or key that starts with `#` has to be rotated before the upgrade.
