# Old pickle protocols aborted Python, and binary ids corrupted tickets

**Found by** language models that tested the library and the cluster.

**Symptoms.** `pickle.dumps(ticket, 0)` aborted the interpreter. A `request_id` that was not UTF-8 gave a
ticket that JSON silently changed and that `from_bytes` rejected.

**Causes.** With protocols 0 and 1, Python instantiates pybind11's base class, which throws through C
frames. `Ticket::validate` checked only the id's length.

**Fix.** Every native class reduces itself as for protocol 2, which either works or raises `TypeError`.
`Ticket::validate` requires UTF-8 in the request id, the labels and the addresses.

**Tests.** `test_every_pickle_protocol_works_or_raises` and `test_request_id_must_be_utf8` in
`tests/python/test_ticket.py`.

**Cost.** A caller with binary ids has to encode them.
