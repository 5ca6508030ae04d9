# `check` took the position of a `--gateway` flag for the node's index

**Found by** a language model that tested the operator's tools. With only gateway/1's URL, a kill of gateway/0 excused 17 lost
responses. With both URLs in reverse order, a correct run had 10 violations.

**Cause.** The exemption for a faulted gateway built the node's name from `gateway` in `requests.jsonl`.

**Fix.** It uses the node of the `request` event. A request without one belongs to the gateways that received other
requests for its URL, or to any gateway if none did. The two runs now have 17 and 0 violations.

**Tests.** `OnlyAFaultOfTheGatewayThatReceivedARequestExcusesItsLoss` and `RequestThatNoGatewayReceivedBelongsToThoseBehindItsUrl`. **Cost.** None.
