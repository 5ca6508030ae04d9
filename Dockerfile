# Two images; docs/kubernetes.md uses both.
#   docker build --tag kvhandoff .                       the program, for every role
#   docker build --tag kvhandoff-vllm --target vllm .    vLLM's official image with the wheel
ARG BASE_IMAGE=debian:12-slim
ARG VLLM_IMAGE=vllm/vllm-openai:v0.36.0
# Debian 12 with the Python version of VLLM_IMAGE: 3.14 for vLLM 0.36, and 3.12 for 0.33.
ARG WHEEL_BUILD_IMAGE=python:3.14-slim-bookworm

FROM ${WHEEL_BUILD_IMAGE} AS wheel
WORKDIR /source
COPY scripts/install-packages.sh scripts/debian-packages.txt scripts/
RUN scripts/install-packages.sh build python
COPY . .
RUN python -m pip wheel --no-deps --wheel-dir /wheels .

# That image has nvcc and the other compilers that vLLM calls at run time.
FROM ${VLLM_IMAGE} AS vllm
RUN --mount=type=bind,from=wheel,source=/wheels,target=/wheels \
    python3 -m pip install --no-cache-dir --no-index /wheels/kvhandoff-*.whl && \
    python3 -c 'import kvhandoff' && \
    kvhandoff --version
# The image's `vllm` user. Kubernetes' runAsNonRoot requires a numeric ID.
USER 2000
WORKDIR /home/vllm
ENTRYPOINT ["vllm"]

FROM ${BASE_IMAGE} AS package
WORKDIR /source
COPY scripts/install-packages.sh scripts/debian-packages.txt scripts/
RUN scripts/install-packages.sh build package
COPY . .
RUN make package

FROM ${BASE_IMAGE} AS program
RUN --mount=type=bind,from=package,source=/source/build,target=/build \
    apt-get update && \
    apt-get install --yes --no-install-recommends /build/kvhandoff_*.deb ibverbs-providers && \
    rm -rf /var/lib/apt/lists/*
USER 10001
ENTRYPOINT ["kvhandoff"]
