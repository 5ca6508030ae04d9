# The documented API key rotation broke a chart deployment

**Found by** a tester of the operator's procedures. With a second line in `api-key`, Prometheus failed every scrape of the gateways, so
autoscaling and three pages had no data. A restarted vLLM pod would have accepted neither key. The same tester saw a request fail on a
draining gateway without an alert.

**Cause.** The chart sent the whole key file as one bearer token, and passed it to vLLM as one key. It scraped the API port, which closes
5 s into a drain of up to 30 minutes, because only that port reported its own connections.

**Fix.** The chart scrapes the admin port without a key, and a gateway's admin port reports the HTTP metrics of its API port. The vLLM plugin
turns the lines of `VLLM_API_KEY` into `--api-key`. A wrapper in the chart would have put the keys on a command line.

**Tests.** `test_gateways_are_scraped_at_the_admin_port_without_a_key`, `test_admin_port_of_a_gateway_counts_the_responses_of_its_api_port`,
`test_each_line_of_the_variable_is_a_key`.

**Cost.** A user's NetworkPolicy must let Prometheus reach port 8001 of the gateways. A draining gateway is now scraped while it is unready,
so `KvhandoffNodeNotReady` skips nodes with open requests.
