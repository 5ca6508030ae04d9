#!/usr/bin/env bash
# Usage: run-in-guest.sh COMMAND [ARGUMENT...]
# Runs COMMAND as root in an emulated machine without a network, and exits with its status.
#
# The guest has the Soft-RoCE devices rxe0 and rxe1, on the two ends fabric0 and fabric1 of a veth
# pair that carries nothing else. It sees /usr, /etc, the working directory and GUEST_DIRECTORIES
# (separated by colons) at their paths, and cannot change them on the host.
set -euo pipefail

script_directory=$(dirname "$(realpath "$0")")
image_directory=${GUEST_IMAGE_DIRECTORY:-build/rdma-guest}
cpu_count=${GUEST_CPU_COUNT:-2}
memory_mib=${GUEST_MEMORY_MIB:-3072}
timeout_s=${GUEST_TIMEOUT_S:-1500}
IFS=: read -ra directories <<<"/usr:/etc:$PWD${GUEST_DIRECTORIES:+:$GUEST_DIRECTORIES}"

mkdir -p "$image_directory"
(
  flock 9
  for input in build-guest-image.sh guest-init.sh; do
    [[ $image_directory/initramfs -nt $script_directory/$input ]] ||
      "$script_directory/build-guest-image.sh" "$image_directory"
  done
) 9>"$image_directory/lock"

job_directory=$(mktemp -d)
trap 'rm -rf "$job_directory"' EXIT
printf '%s\n' "${directories[@]}" >"$job_directory/directories"
echo "cd ${PWD@Q} && exec ${*@Q}" >"$job_directory/command"

share_options=(-virtfs "local,path=$job_directory,mount_tag=job,security_model=none")
for index in "${!directories[@]}"; do
  share_options+=(-virtfs "local,path=${directories[index]},mount_tag=directory$((index + 1)),$(
    )security_model=none,readonly=on,multidevs=remap")
done

# On a busy host the emulated clocks drift apart, which must not fail the boot or the clock source.
kernel_options="console=ttyS0 quiet loglevel=2 panic=-1 mitigations=off no_timer_check tsc=reliable"
# With a thread for each CPU, QEMU 7.2 can run a stale translation of code that the kernel is
# patching, and the kernel then panics at an int3.
timeout --foreground "$timeout_s" qemu-system-x86_64 -nodefaults -display none -nic none -no-reboot \
  -accel tcg,thread=single -cpu "${GUEST_CPU_MODEL:-Westmere}" -smp "$cpu_count" -m "$memory_mib" \
  -kernel "$image_directory/kernel" -initrd "$image_directory/initramfs" -append "$kernel_options" \
  -serial stdio "${share_options[@]}" </dev/null

if [[ ! -s $job_directory/exit_status ]]; then
  echo "run-in-guest.sh: the guest stopped before the command ended" >&2
  exit 125
fi
exit "$(<"$job_directory/exit_status")"
