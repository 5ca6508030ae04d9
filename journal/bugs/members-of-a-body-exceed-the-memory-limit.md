# A body with many members kept 17 times its size

**Found by** a tester: 393 open requests with 0.37 GiB of bodies kept 6.26 GiB in a gateway. Each body had 200,000 top-level members.

**Cause.** `EngineRequest` kept an index entry of 80 bytes for each member, and copied the index for each request to an engine.

**Fix.** If the index exceeds 20 KiB, all members that the gateway never edits are merged into one text, and the client's body is freed.
Of a repeated key that it does edit, only the last member stays, which is the one that engines read. A limit on members would have refused
bodies that the last release accepts.

**Cost.** One copy of such a body, whose members change their order.

**Test.** `RequestMemory.ManyMembersAreSharedAsOneAndStayEditable`. The tester's script now keeps 0.50 GiB for 500 requests.
