# The first run of staging on a GPU

Staging had been tested only with CPU tensors and a simulated device. `tests/connector/test_gpu_staging.py` then ran on one H200 with
PyTorch 2.11, and its 11 cases passed in 5 of 5 runs. Two cases were added, for a load whose pages have a queued write of their previous
request, and for one that is cancelled at a random time. All 13 passed. No bug was found.

Two mutants show that the tests can fail. Without the decode worker's wait for earlier device work, the first new case failed, and the
case with cancellations did not. Without the prefill worker's wait, 10 of the 11 older cases failed.

Both workers ran in one process, on one GPU. vLLM, CUDA graphs, paused processes and caches beyond 2 GiB were not part of it.
