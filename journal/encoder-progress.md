# A media encoder counted as a hung prefill engine

**Found by** an independent tester of the connector. An image whose encoder took 11 s on a CPU caused
`engine_stall` on a busy prefill instance, and then on each decode instance that got the request.

**Cause.** vLLM tells a connector only of the language model's attention layers, and runs the encoder before them.

**Fix.** Each layer of a model's encoders has a forward hook that reports progress. It does nothing inside a
compiled or captured graph. A decode agent judges whole steps, so this does not help an instance that encodes
the image in a local prefill.

**Test.** `test_each_layer_of_a_media_encoder_is_progress`.

**Cost.** One call for each encoder layer.
