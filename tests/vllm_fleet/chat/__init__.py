"""The parts of compare.py, the benchmark of multi-turn conversations on vLLM."""
