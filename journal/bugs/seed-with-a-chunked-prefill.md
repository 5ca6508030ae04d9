# A seeded request whose prefill took several steps crashed vLLM 0.33 on a CPU

**Found by** a language model that tested replays. It was documented as a defect of vLLM.

**Symptoms.** The engine stopped, and each further attempt of the request stopped another instance.

**Cause.** The first model runner samples a token after every chunk, discards it, and rewinds the generator with `set_offset`, which a CPU
generator lacks. The connector shortens and pauses chunks, so it also triggers that for prompts that fit one step.

**Fix.** While the runner samples, the rows of unfinished prompts have no generator, so nothing needs rewinding.

**Tests.** `test_prompts_of_several_steps` and `test_preempted_rows_keep_their_state`.

**Cost.** One pass over the seeded rows in each step.
