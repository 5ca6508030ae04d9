# A 400 after generating was repeated, and became a 503

**How it showed.** On `/v1/messages`, vLLM answers 400 if the model's tool arguments are no JSON object. The gateway
generated such a response three times, counted a failure against each instance, and answered a retryable 503.

**Cause.** It took every client error of an accepted request for a failure of the instance, because one instance had
already found the request valid. That holds only for an error that precedes the engine's arrival report.

**Fix.** `classify_response` returns `kInvalidOutput` for 400 and 422 after that report. A stream's 400 event is passed
on too, unless a moved stream gets it before its first token on the new instance.

**Tests.** `InvalidOutput.*`. A sampled request loses the retries that sometimes gave valid arguments; one instance has none either.
