# `up` accepted a reserved port, and a model without a pod

**Found by** testers of the operator's tools. While a gateway was killed, a second `up` took its port. With three models and two pods, nine of ten
starts never became ready.

**Cause.** Two bound sockets with `SO_REUSEADDR` do not conflict until one listens. A decode worker is refused if ranks exist and none has its
fingerprint, unless it has registered before them.

**Fix.** The reservation of a fixed port also binds an abstract Unix socket with the address as its name. `up` refuses fewer pods than models, except 0.

**Tests.** tests/system/test_launcher_conflicts.py.

**Cost.** One descriptor for each gateway with a fixed port. The lock does not cover a wildcard host against a specific one.
