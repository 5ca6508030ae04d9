# The baseline commit

Later versions are measured against **caa592c**, the first commit in which the library, the cluster
and `bench` all ran together. Nothing in it had been tuned.

The first 2,000 requests of Mooncake's conversation trace, on 2 cores, with one pod killed, one
paused and one rank's data path frozen (one run each):

    kvhandoff bench --scenario scenarios/trace.json --output-dir out --trace conversation_trace.jsonl \
        --max-requests 2000 --time-scale 0.05 --output-length-scale 0.1 [--liveness connection]

| | Default | `--liveness connection` |
|---|---|---|
| Correct responses | 2,000 | 1,995 |
| Wrong outputs | 0 | 0 |
| Local prefills | 8 | 168 |
| Longest fallback delay | 306 ms | 30,048 ms |
| Promise violations | 0 | 26 |

No request reached the frozen rank in the default run. The trackers' idle probes found it after
1.6 s, which is the case that those probes exist for, but it means that this run does not exercise
the stall timer. The five-fault scenario does.
