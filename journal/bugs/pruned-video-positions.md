# With video pruning, transferred requests got wrong answers

**Found by** a language model that tested the connector, on real engines with a random Qwen3-VL.

**Symptoms.** With `--video-pruning-rate`, 32 of 32 transferred answers differed from a plain instance's, without a fault.

**Cause.** With M-RoPE, the positions after a video depend on which tokens the encoder kept. vLLM corrects them only
in a step that has the encoder's output, and a decode instance that loads the state never runs the encoder. The
transferred bytes were right. We had assumed that a setting is safe if both sides compare it.

**Fix.** The connector refuses that combination at start-up. Computing such requests locally would not be enough,
because vLLM's own prefix cache hit has the same defect.

**Test.** `test_video_pruning_is_refused_if_it_changes_positions`.

**Cost.** Such a model cannot prune videos with the connector.
