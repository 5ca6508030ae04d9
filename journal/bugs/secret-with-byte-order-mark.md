# A byte order mark became part of the secret

**Found by** a language model that tested the operator's tools. A rotation whose first file was saved with a mark stalled, and the
nodes said only that a peer had a different secret.

**Fix.** The program and the connector refuse such a file at start-up, as for the API key. Removing the mark silently would
change the secret of a fleet that has it everywhere, in the middle of a rolling update. Another tester concatenated two files, so every line is checked.

**Tests.** `SecretWithAByteOrderMarkIsAnError` and `test_secret_with_a_byte_order_mark_is_refused`. **Cost.** Such a fleet must save its file again.
