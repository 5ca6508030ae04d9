# A trailing space changed a secret during its rotation

**Found by** a language model that tested the operator's tools.

**Symptom.** After the first step of a rotation, restarted nodes were rejected if the old secret's line ended in a space.

**Cause.** The file was trimmed as a whole. With a second line, the space became part of the first secret.

**Fix.** The program and the connector trim each line. The library still takes a secret byte for byte, so that an
embedding program's secret does not change in an upgrade.

**Tests.** `test_first_step_of_a_rotation_keeps_a_secret_with_a_trailing_space`, and the fixture of the connector's
`test_readiness.py`. **Cost:** none.
