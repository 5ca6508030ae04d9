# An aborted stream delivered a truncated function call as completed

**Found by** a language model that tested the gateway. After an abort, `/v1/responses` sent `response.output_item.done`
with the status `completed` and 84 of 909 characters of arguments, and only then the error event.

**Cause.** vLLM ends the open item before the event that shows the abort, and the gateway relayed each event at once.
By reading, `content_block_stop` has the same order, and an aborted Harmony response without items is `incomplete`.

**Fix.** Events that end an item wait for the next other event. An `incomplete` response needs the same proof as a
`completed` one: the connector's parameters, which only the scheduler adds.

**Tests.** `GenerationRoute.AbortedItemDoesNotEnd` and `Routes.IncompleteResponseThatTheSchedulerDidNotEndIsAnAbort`
failed before the fix. No Harmony model was run.

**Cost.** The end of an item arrives with the start of the next one, or with the end of the response.
