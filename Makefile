# Entry points for Debian 12. Each target installs the packages that it lacks; `make help` lists
# them. docs/development.md has the details.

PREFIX ?= /usr/local
PYTHON ?= /usr/bin/python3
FUZZ_SECONDS ?= 30
# With 0, each fuzzer draws a new seed. With any other seed, it also stops after a fixed run count.
FUZZ_SEED ?= 0
# The releases that test-connector covers, and the directory in which it installs them.
VLLM_VERSION ?= 0.33.0 0.36.0
VLLM_INSTALL_DIRECTORY ?= .cache
# The environment that has a CPU build of vLLM; by default that of the `vllm` on PATH.
VLLM_ENV ?= $(patsubst %/bin/vllm,%,$(shell command -v vllm))
CORE_COUNT := $(shell nproc)
# One compiler for each core, as far as each gets 2 GiB.
JOBS ?= $(shell awk -v cores=$(CORE_COUNT) '/MemAvailable/ { jobs = int($$2 / 2^21); \
  print (jobs > cores ? cores : jobs < 1 ? 1 : jobs) }' /proc/meminfo)
# Each system test runs a cluster with real timeouts, so it gets cores of its own.
CORES_PER_SYSTEM_TEST := 2
SYSTEM_TEST_JOBS ?= $(shell expr $(CORE_COUNT) / $(CORES_PER_SYSTEM_TEST))

PYTHON_TOOLS := .cache/python-tools
KUBERNETES_TOOLS := .cache/kubernetes-tools
INSTALL_PACKAGES := scripts/install-packages.sh
CPP_FILES = $(shell git ls-files --cached --others --exclude-standard '*.cpp' '*.h')
export CMAKE_BUILD_PARALLEL_LEVEL := $(JOBS)
export CTEST_PARALLEL_LEVEL := $(JOBS)

# $(call run_system_tests,BUILD_DIRECTORY)
run_system_tests = PYTHONPATH=$(CURDIR)/$(PYTHON_TOOLS)/lib/python3.11/site-packages \
  $(PYTHON) -m pytest --numprocesses $(SYSTEM_TEST_JOBS) tests/system \
  --kvhandoff-binary $(CURDIR)/$(1)/bin/kvhandoff $(PYTEST_FLAGS)

RUN_WITH_VLLM = PYTHONPATH=$(CURDIR)/build/vllm-packages $(VLLM_ENV)/bin/python

.NOTPARALLEL:
.PHONY: build demo install package wheel test build-tests test-unit test-system test-python \
  test-package test-connector test-rdma test-wheels bench-peers \
  build-asan build-tsan build-fuzz asan-unit tsan-unit asan-system tsan-system asan-python \
  vllm-scheduler asan tsan mutation-test fuzz lint lint-cpp lint-python format python-tools clean \
  demo-vllm test-vllm vllm-packages test-chart manifests kubernetes-tools help

build: ## Build the program at build/bin/kvhandoff
	@$(INSTALL_PACKAGES) build
	cmake --preset release --log-level=WARNING
	cmake --build build --target bin/kvhandoff

demo: build ## Pause a pod under load and show what its users waited
	build/bin/kvhandoff demo

demo-vllm: vllm-packages ## Pause a vLLM prefill instance under load; see docs/vllm.md
	$(RUN_WITH_VLLM) tests/vllm_fleet/demo.py

install: build ## Install the program and the library under PREFIX
	cmake --install build --prefix "$(PREFIX)"

package: build ## Build the Debian package in build/
	@$(INSTALL_PACKAGES) package
	cd build && cpack

wheel: ## Build the Python wheel in build/
	@$(INSTALL_PACKAGES) build python
	$(PYTHON) -m pip wheel --no-deps --wheel-dir build .

test: test-unit test-python test-system test-package ## Run the next four suites

test-unit: build-tests ## Unit tests and simulation
	ctest --preset release

test-python: build-tests ## Tests of the Python module
	PYTHONPATH=$(CURDIR)/build/python $(PYTHON) -m pytest tests/python $(PYTEST_FLAGS)

test-system: build-tests ## Tests on clusters of real processes
	@scripts/install-python-tools.sh $(PYTHON_TOOLS) || \
	  echo "The openai client could not be installed, so its tests are skipped."
	$(call run_system_tests,build)

test-package: build-tests ## Tests of the installed library, the Debian package and the wheel
	$(PYTHON) -m pytest tests/package $(PYTEST_FLAGS)

test-connector: build-tests vllm-scheduler ## Tests of the vLLM connector against vLLM's scheduler
	tests/connector/run-tests.sh $(VLLM_INSTALL_DIRECTORY) "$(VLLM_VERSION)" $(PYTEST_FLAGS)

test-rdma: build-tests ## Tests of the RDMA transport, on a software device in an emulated machine
	@$(INSTALL_PACKAGES) rdma
	tests/rdma/run-tests.sh $(PYTEST_FLAGS)

test-chart: kubernetes-tools ## Tests of the Helm chart, with a Kubernetes API server
	@$(INSTALL_PACKAGES) test
	PATH="$(CURDIR)/$(KUBERNETES_TOOLS)/bin:$$PATH" $(PYTHON) -m pytest tests/chart $(PYTEST_FLAGS)

manifests: kubernetes-tools ## Render deploy/kubernetes from the Helm chart
	PATH="$(CURDIR)/$(KUBERNETES_TOOLS)/bin:$$PATH" scripts/render-manifests.sh

# Debian has neither Helm nor the API server, so this needs micromamba.
kubernetes-tools:
	@test -x $(KUBERNETES_TOOLS)/bin/helm || micromamba create --quiet --yes --channel conda-forge \
	  --prefix $(CURDIR)/$(KUBERNETES_TOOLS) etcd kubernetes-client=1.34 kubernetes-helm=4.2 \
	  kubernetes-server=1.34

vllm-scheduler:
	@$(INSTALL_PACKAGES) python
	scripts/install-vllm-scheduler.sh $(VLLM_INSTALL_DIRECTORY) $(VLLM_VERSION)

test-vllm: vllm-packages ## Tests of the gateway and the connector with real vLLM instances
	@$(RUN_WITH_VLLM) -c 'import pytest' 2>/dev/null || \
	  $(VLLM_ENV)/bin/python -m pip install --quiet --target build/vllm-packages pytest
	$(RUN_WITH_VLLM) -m pytest tests/vllm_fleet $(PYTEST_FLAGS)

# Installs this checkout's wheel for the Python of VLLM_ENV, and leaves that environment unchanged.
# The wheel omits the program, which `make build` has compiled already.
vllm-packages:
	@test -n "$(VLLM_ENV)" -a -x "$(VLLM_ENV)/bin/vllm" || { echo "No vLLM was found. Set VLLM_ENV" \
	  "to an environment with a CPU build of it; docs/vllm.md says how to install one."; exit 1; }
	$(MAKE) build
	@$(INSTALL_PACKAGES) python
	rm -rf build/vllm-packages
	$(VLLM_ENV)/bin/python -m pip install --quiet --target build/vllm-packages \
	  --config-settings cmake.define.KVHANDOFF_BUILD_CLUSTER=OFF \
	  --config-settings build-dir=build/vllm-wheel .

test-wheels: ## Install the wheel next to PyTorch for each supported Python; needs micromamba
	@$(INSTALL_PACKAGES) build python test
	$(PYTHON) -m pytest tests/package/wheel_matrix.py $(PYTEST_FLAGS)

bench-peers: build-tests ## Compare the transfer with Mooncake and NIXL, from their PyPI wheels
	$(PYTHON) -m pip install --quiet --no-deps --upgrade --target .cache/peers \
	  mooncake-transfer-engine-non-cuda==0.3.15 nixl-cu12==1.6.0
	for page_bytes in 2097152 65536; do PYTHONPATH=build/python:.cache/peers $(PYTHON) \
	  tests/benchmarks/compare_peers.py --page-bytes $$page_bytes $(BENCH_FLAGS) || exit; done

build-tests:
	@$(INSTALL_PACKAGES) build python package test
	cmake --preset test --log-level=WARNING
	cmake --build build

asan: asan-unit asan-python asan-system ## Tests under AddressSanitizer and UBSan
tsan: tsan-unit tsan-system ## Tests under ThreadSanitizer

asan-unit tsan-unit: %-unit: build-%
	ctest --preset $*

asan-system tsan-system: CORES_PER_SYSTEM_TEST := 3
asan-system tsan-system: %-system: build-% python-tools
	$(call run_system_tests,build-$*) -m 'not heavy'

# The interpreter is not instrumented, so it preloads the sanitizer's runtime, and libstdc++ for the
# runtime's __cxa_throw interceptor. CPython does not free its objects at exit, hence detect_leaks=0.
# With --capture=sys, a report that aborts the process still reaches the terminal.
asan-python: build-asan
	LD_PRELOAD="$$(clang++ -print-file-name=libclang_rt.asan-$$(uname -m).so) libstdc++.so.6" \
	  ASAN_OPTIONS=detect_leaks=0 PYTHONMALLOC=malloc PYTHONPATH=$(CURDIR)/build-asan/python \
	  $(PYTHON) -m pytest --capture=sys tests/python $(PYTEST_FLAGS)

build-asan build-tsan: build-%:
	@$(INSTALL_PACKAGES) build python test sanitize
	cmake --preset $* --log-level=WARNING
	cmake --build $@

mutation-test: ## Check that `kvhandoff check` catches deliberately broken builds
	@$(INSTALL_PACKAGES) build test
	$(PYTHON) -m pytest tests/mutation $(PYTEST_FLAGS)

fuzz: build-fuzz ## Run each fuzzer for FUZZ_SECONDS
	ctest --preset fuzz

build-fuzz:
	@$(INSTALL_PACKAGES) build test sanitize
	cmake --preset fuzz --log-level=WARNING -DKVHANDOFF_FUZZ_SECONDS=$(FUZZ_SECONDS) \
	  -DKVHANDOFF_FUZZ_SEED=$(FUZZ_SEED)
	cmake --build build-fuzz --target fuzzers

lint: lint-python lint-cpp ## Run ruff, mypy, clang-format and clang-tidy

lint-python: python-tools
	$(PYTHON_TOOLS)/bin/ruff format --diff
	$(PYTHON_TOOLS)/bin/ruff check
	$(PYTHON_TOOLS)/bin/mypy

lint-cpp:
	@$(INSTALL_PACKAGES) build python test lint
	cmake --preset lint --log-level=WARNING
	cmake --build build-lint --target kvhandoff_proto_headers
	@clang-format --dry-run --Werror $(CPP_FILES)
	@printf '%s\n' $(filter %.cpp,$(CPP_FILES)) | \
	  xargs -P $(JOBS) -n 1 clang-tidy-22 --quiet -p build-lint

format: python-tools ## Format all C++ and Python files
	@$(INSTALL_PACKAGES) lint
	@clang-format -i $(CPP_FILES)
	$(PYTHON_TOOLS)/bin/ruff format

python-tools:
	@$(INSTALL_PACKAGES) python
	@scripts/install-python-tools.sh $(PYTHON_TOOLS)

clean: ## Remove the build directories
	rm -rf build build-asan build-tsan build-fuzz build-lint

help: ## List the targets
	@awk -F ':.*## ' '/^[a-z-]+:.*## / { printf "%-13s %s\n", $$1, $$2 }' Makefile
