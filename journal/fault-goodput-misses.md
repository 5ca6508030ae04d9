# The misses of fault goodput

Measurements are in progress.
