#!/usr/bin/env bash
# Usage: install-python-tools.sh DIRECTORY
# Creates an environment in DIRECTORY with the Python tools that Debian 12 lacks, for the same
# Python version as Debian's, so that Debian's pytest can import the openai client from it.
set -euo pipefail

directory=$1
tools=(ruff==0.16.9 mypy==2.3.0 openai==2.29.0 pydantic==2.14.1)

[[ ! -e $directory/complete ]] || exit 0
rm -rf "$directory"
if command -v micromamba >/dev/null; then
  micromamba create --quiet --yes --prefix "$(realpath -m "$directory")" --channel conda-forge \
    python=3.11 "${tools[@]}"
else
  /usr/bin/python3 -m venv "$directory"
  PIP_CONSTRAINT='' "$directory/bin/pip" install --quiet "${tools[@]}"
fi
touch "$directory/complete"
