#!/usr/bin/env bash
# Usage: install-vllm-scheduler.sh DIRECTORY VERSION
# Creates an environment in DIRECTORY with that release of the official vLLM package and pytest.
# It leaves out the GPU kernel libraries, so it runs vLLM's scheduler, but no model.
set -euo pipefail

directory=$1
version=$2
kernel_packages=(fastsafetensors flashinfer-python humming-kernels instanttensor
  nvidia-cudnn-frontend nvidia-cutlass-dsl pynvvideocodec quack-kernels tilelang tokenspeed-mla
  torchaudio torchcodec triton)

[[ ! -e $directory/complete ]] || exit 0
rm -rf "$directory"
/usr/bin/python3 -m venv "$directory"
"$directory/bin/pip" install --quiet uv
"$directory/bin/uv" pip install --quiet --no-cache --python "$directory/bin/python" \
  --excludes <(printf '%s\n' "${kernel_packages[@]}") "vllm==$version" pytest
touch "$directory/complete"
