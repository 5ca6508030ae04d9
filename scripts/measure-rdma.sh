#!/usr/bin/env bash
# Usage: measure-rdma.sh serve|connect SERVER_HOST DEVICE [BENCH_TRANSFER_FLAG...]
#
# Measures RDMA between two hosts: first the device alone with ib_send_bw of the package perftest,
# and then verified handoffs with `kvhandoff bench-transfer`. Run `serve` on SERVER_HOST and
# `connect` on the other host, in any order, with the same flags and KVHANDOFF_SECRET. Payload flows
# from the server in both measurements, and `connect` prints the results.
#
# DEVICE is NAME[:PORT[:GID_INDEX]] of the local host. The TCP ports are 18515 and 18516.
set -euo pipefail

if (($# < 3)) || [[ $1 != serve && $1 != connect ]]; then
  sed -n '2,9s/^# \?//p' "$0" >&2
  exit 2
fi
role=$1 server_host=$2 device=$3
shift 3
IFS=: read -r device_name port_number gid_index <<<"$device"
kvhandoff=${KVHANDOFF_BINARY:-$(command -v kvhandoff || echo "$(dirname "$0")/../build/bin/kvhandoff")}
: "${KVHANDOFF_SECRET:?set it to the same 16 or more characters on both hosts}"

# The message size and the depth are those of a link with the default window.
perftest=(ib_send_bw --ib-dev="$device_name" --ib-port="${port_number:-1}" --port=18515
  ${gid_index:+--gid-index="$gid_index"} --size=262144 --tx-depth=32 --rx-depth=32
  --iters="${PERFTEST_ITERATION_COUNT:-40000}" --reversed --CPU-freq --report_gbits)
bench=("$kvhandoff" bench-transfer --transport rdma --rdma-device "$device"
  "--$role" "$server_host:18516" "$@")

if [[ $role == serve ]]; then
  "${perftest[@]}" >/dev/null
  exec "${bench[@]}"
fi

# The client of perftest does not wait for its server.
until output=$("${perftest[@]}" "$server_host" 2>&1); do
  if [[ $output != *"Couldn't connect"* ]] || ((SECONDS > 300)); then
    echo "$output" >&2
    exit 1
  fi
  sleep 1
done
awk '$1 == 262144 { printf "ib_send_bw: %.2f GB/s\n", $4 / 8 }' <<<"$output"
output=$("${bench[@]}")
echo "kvhandoff: $output"
