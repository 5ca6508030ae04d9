#!/usr/bin/env bash
# Usage: install-vllm-scheduler.sh DIRECTORY VERSION...
# Creates an environment in DIRECTORY/vllm-VERSION with each of those releases of the official vLLM
# package and pytest. It leaves out the GPU kernel libraries, so it runs vLLM's scheduler, but no model.
set -euo pipefail

directory=$1
shift
kernel_packages=(fastsafetensors flashinfer-python humming-kernels instanttensor
  nvidia-cudnn-frontend nvidia-cutlass-dsl pynvvideocodec quack-kernels tilelang tokenspeed-mla
  torchaudio torchcodec triton)

# The environments have hard links to this cache, so PyTorch is downloaded and stored once.
cache_directory=$directory/uv-cache-$$
trap 'rm -rf "$cache_directory"' EXIT

for version; do
  environment=$directory/vllm-$version
  [[ ! -e $environment/complete ]] || continue
  rm -rf "$environment"
  /usr/bin/python3 -m venv "$environment"
  "$environment/bin/pip" install --quiet uv
  "$environment/bin/uv" pip install --quiet --cache-dir "$cache_directory" --link-mode hardlink \
    --python "$environment/bin/python" --excludes <(printf '%s\n' "${kernel_packages[@]}") \
    "vllm==$version" pytest
  touch "$environment/complete"
done
