#!/usr/bin/env bash
# Usage: install-newest-ucx.sh DIRECTORY
# Installs the newest tested UCX from conda-forge in DIRECTORY, and links only UCX's libraries into
# DIRECTORY/ucx-lib, so that LD_LIBRARY_PATH replaces no other library of the tests.
set -euo pipefail

directory=$(realpath -m "$1")

if ! command -v micromamba >/dev/null; then
  echo "install-newest-ucx.sh needs micromamba: https://mamba.readthedocs.io" >&2
  exit 1
fi
rm -rf "$directory"
micromamba create --quiet --yes --prefix "$directory" --channel conda-forge ucx==1.22.0
mkdir "$directory/ucx-lib"
ln -s "$directory"/lib/libuc[mpst].so* "$directory/lib/ucx" "$directory/ucx-lib"
"$directory/bin/ucx_info" -v | sed -n 1p
