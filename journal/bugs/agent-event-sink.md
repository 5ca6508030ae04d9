# An event sink that threw lost an agent's request

**Found by** a language model that looked for other instances of [the library's throwing callbacks](throwing-callbacks.md).

**Symptoms.** If `AgentOptions::on_event` threw at `admit`, the request held its reservation and never got a
command. If the sink of a `paged::Receiver` threw at `mismatch`, `open_load` left a load without a failure.

**Cause.** Both called the user's function in the middle of a state change.

**Fix.** They call it, and `on_staged`, through `net::run_callback`, as sources and loaders do.

**Tests.** `Decode.ThrowingEventSinkLosesNoRequest` and `PagedHandoff.ThrowingEventSinkDoesNotHideAMismatch`.
`on_staged` has no test of its own.

**Cost.** One more indirect call for each event; not measured.
