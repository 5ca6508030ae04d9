#!/usr/bin/env bash
# Usage: install-packages.sh GROUP...
# Installs the missing packages of each GROUP in debian-packages.txt.
set -euo pipefail

if ! command -v apt-get >/dev/null; then
  echo "apt-get not found: assuming that the equivalents of scripts/debian-packages.txt are installed" >&2
  exit 0
fi

required=$(awk -v groups=" $* " 'NF && index(groups, " " $1 " ") { print $2 }' \
  "$(dirname "$0")/debian-packages.txt")
installed=$(dpkg-query --show --showformat '${db:Status-Status} ${Package}\n' |
  awk '$1 == "installed" { print $2 }')
mapfile -t missing < <(comm -23 <(sort -u <<<"$required") <(sort -u <<<"$installed"))
((${#missing[@]} > 0)) || exit 0

echo "Installing ${missing[*]}"
apt_get=(env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=300)
((EUID == 0)) || apt_get=(sudo "${apt_get[@]}")
"${apt_get[@]}" update
"${apt_get[@]}" install --yes --no-install-recommends "${missing[@]}"
