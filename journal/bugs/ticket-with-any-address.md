# A client's ticket made an instance connect to any address

**Found by** reading; the manual had only a warning. A direct client of a decode instance, or of a router that passes
`kv_transfer_params` on, names the addresses of a handoff. With trackers the load needed a lease on the pod's name, but
nothing compared the addresses, and holds and declines needed no lease at all.

**Fix.** Two independent checks.

- With trackers, a loader sends loads, holds, declines and probes only to addresses that they list (`AddressFilter`).
  It remembers an address for 10 minutes, so that offers are still released while the trackers are down.
- With a secret, the prefill agent signs its addresses once (`Dispatch.address_proofs`), and a decode agent ignores
  parameters without a valid signature. This covers a fleet without trackers.

`Dispatch.sources` is the only address that a client can supply to an agent. The sources of histories and of a gateway's
handoffs arrive on authenticated control connections, and pass the first check too. The proxy forwards only to
registered instances.

A signature in every `Ticket` was rejected: it would break programs that build a `SourceEndpoint` from its fields. So a
program that uses the library without trackers has to authenticate its tickets itself. Image URLs and an encoder
connector's parameters are vLLM's own, and `--allowed-media-domains` limits the former.

**Tests.** tests/unit/library/forged_address_test.cpp and tests/connector/test_forged_addresses.py.

**Cost.** Behind another router, a new decode instance with a secret prefills locally for an old prefill instance.
Upgrade prefill instances first there, and roll back decode instances first. Behind the gateway, no order is needed.
