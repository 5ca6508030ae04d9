# A stream failed on an instance with a shorter context, although a longer one could have finished it

**Found by** a language model that tested [the restored token limit](moved-stream-ends-at-a-lower-limit.md) on real vLLM 0.33, with contexts of
600, 600 and 250 tokens. In a drain, 4 of 4 streams were handed over to the short instance and failed at its limit, while their origin had time to
finish them. In a pause of 8 s of the only long instance, 10 of 10 failed within 7 s. That fix had turned an early `length` into these errors.

**Causes.** A handover ignored the limits of its target. The connector's error counted as a failure of the instance, so the same one was asked
until the request had no attempts left. A repetition that ended at the lower limit was a final divergence once the trackers had removed the
paused instance.

**Fix.** An instance whose context the stream `may_outgrow` gets no handover from a working instance. It still gets a stream whose instance is
lost or hung, because most streams end before either limit. The connector's error is a divergence, which excludes that configuration. A
divergence on such an instance is not final, so the stream waits as if it had no instance.

**Tests.** `ShorterContext.*`.

**Cost.** If no instance with a long enough context returns, the error comes after 60 s. In a rollout to a shorter context, streams without
`max_tokens` stay on their draining instance until it exits. A lower limit from `generation_config.json` is not known in advance, so such an
instance still gets handovers, and a divergence there can be final.
