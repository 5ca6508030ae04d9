# Two images; docs/kubernetes.md uses both.
#   docker build --tag kvhandoff .                       the program, for every role
#   docker build --tag kvhandoff-vllm --target vllm .    vLLM with the connector
ARG BASE_IMAGE=debian:12-slim

FROM ${BASE_IMAGE} AS source
WORKDIR /source
COPY scripts/install-packages.sh scripts/debian-packages.txt scripts/
RUN scripts/install-packages.sh build package python && \
    apt-get install --yes --no-install-recommends make
COPY . .

FROM source AS wheel
RUN make wheel

FROM ${BASE_IMAGE} AS vllm
ARG VLLM_REQUIREMENT=vllm==0.33.0
# Triton compiles its launchers at run time, with gcc and Python's headers.
RUN apt-get update && \
    apt-get install --yes --no-install-recommends gcc python3-dev python3-venv && \
    rm -rf /var/lib/apt/lists/* && \
    useradd --uid 10001 --create-home vllm && \
    python3 -m venv /opt/vllm && \
    /opt/vllm/bin/pip install --no-cache-dir "${VLLM_REQUIREMENT}"
RUN --mount=type=bind,from=wheel,source=/source/build,target=/build \
    /opt/vllm/bin/pip install --no-cache-dir /build/kvhandoff-*.whl
ENV PATH=/opt/vllm/bin:${PATH} NVIDIA_DRIVER_CAPABILITIES=compute,utility
USER 10001
ENTRYPOINT ["vllm"]

FROM source AS package
RUN make package

FROM ${BASE_IMAGE} AS program
RUN --mount=type=bind,from=package,source=/source/build,target=/build \
    apt-get update && \
    apt-get install --yes --no-install-recommends /build/kvhandoff_*.deb libucx0 && \
    rm -rf /var/lib/apt/lists/*
USER 10001
ENTRYPOINT ["kvhandoff"]
