# A label or PEM header in the secret file was a valid secret

**Found by** a language model that tested the fix of [comment-as-secret.md](comment-as-secret.md). A worker with another secret
joined if both files had `/* rotated on ... */`, `//rotated-2027-01-10`, an unmarked label or `-----BEGIN PRIVATE KEY-----`.

**Cause.** The first fix listed what is not a secret, and no such list is complete.

**Fix.** If a secret or key file has several values, each must have the form of a generated one (`net::is_token`): letters and
digits, with the punctuation of either base64 or URLs. Any other line is an error that names its number. The library, the gateway's
key file and the connector's `VLLM_API_KEY` follow the same rule.

A single value may still be any text, because the release documents only a minimum length, and one line cannot be a second way in.
Hexadecimal alone would refuse more labels, but a fleet with a UUID or base64 secret could then never rotate it without downtime.
The known comment markers stay, so that a file with only a comment is still refused.

**Tests.** `EachOfSeveralSecretsMustBeAToken`, `ApiKeyThatNoClientCanSendIsAnError`, `test_label_among_several_keys_is_refused`.

**Cost.** A passphrase followed by a new secret looks like a label followed by a secret, so it is refused. Rotate a passphrase before
the upgrade; afterwards that needs a restart of all nodes at once.

**Still open.** A label of one word and at least 16 bytes, such as `rotated-2027-01-10`, is valid URL-safe base64
(`LabelOfOneWordIsASecret`). Keys have no minimum length, so there any single word counts.
