"""Real vLLM instances on one machine, for the demo, the end-to-end tests and the comparison.

It runs on the Python of an environment that has vLLM and the kvhandoff wheel.
"""
