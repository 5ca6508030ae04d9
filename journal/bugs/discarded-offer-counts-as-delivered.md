# An offer reported `delivered` although no byte arrived

**Found by** a language model that tested the library. A consumer cancelled its load while the source was paused for
50 ms. The destination stayed empty, and `Offer.wait()` returned True in 20 of 20 trials. A checksum failure in the last
chunk had the same result. No buffer was released early.

**Cause.** Acknowledgements prove that no reader remains, so they include discarded bytes. `delivered` compared only
their count.

**Fix.** The source notes the consumer's `Cancel`, which always precedes the acknowledgement of a discarded byte. An
offer that the source withdraws after its last byte was sent is still delivered if the consumer completes it.

**Tests.** `OfferWhoseBytesWereDiscardedIsNotDelivered` and `OfferWhoseLastBlockFailsItsChecksumIsNotDelivered`.

**Cost.** None; the protocol is unchanged.
