# A media encoder counted as a hung engine

**Found by** a language model that tested the connector. An image whose encoder took 11 s on a CPU caused
`engine_stall` on a busy prefill instance, and then on each decode instance that got the request.

**Cause.** vLLM tells a connector only of the language model's attention layers, and runs the encoder before them.

**Fix.** Each layer of a model's encoders has a forward hook that reports progress. It does nothing inside a
compiled or captured graph. A decode agent judged only whole steps, against a time that it predicts from their
tokens. So a decode rank now tells the agent of finished layers too, through its connection for load reports.

**Tests.** `test_each_layer_of_a_media_encoder_is_progress` and
`test_decode_step_of_unforeseen_length_that_finishes_layers_is_no_stall`.
With real engines and images of half that width, there was no stall and no failed request.

**Cost.** One call for each layer, and at most ten messages a second from each decode rank.
