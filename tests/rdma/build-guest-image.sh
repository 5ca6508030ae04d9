#!/usr/bin/env bash
# Usage: build-guest-image.sh OUTPUT_DIRECTORY
# Writes the guest's `kernel` and `initramfs`. It unpacks Debian's kernel and busybox, and installs
# neither on the host.
set -euo pipefail

output_directory=$(realpath -m "$1")
kernel_metapackage=linux-image-6.12-amd64
modules=(virtio_pci 9pnet_virtio 9p overlay veth sch_netem crc32_generic crc32c_generic ib_uverbs
  rdma_rxe)
script_directory=$(dirname "$(realpath "$0")")
PATH=$PATH:/usr/sbin

work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

download_packages() {
  local kernel_package
  kernel_package=$(apt-cache depends $kernel_metapackage | grep -o -m1 'linux-image-6\.12\.[^ ]*') &&
    apt-get -qq -o APT::Sandbox::User=root download "$kernel_package" busybox-static
}
# An outdated package list names a kernel that the archive no longer has.
download_packages || {
  $( ((EUID == 0)) || echo sudo) apt-get -qq update
  download_packages
}
for package in *.deb; do dpkg-deb --extract "$package" packages; done

version=$(basename packages/lib/modules/*)
depmod --basedir packages "$version"
mkdir -p root/modules
index=100
# The index keeps the order of the dependencies.
for path in $(modprobe --dirname packages --set-version "$version" --show-depends --all \
  "${modules[@]}" | awk '$1 == "insmod" && !is_listed[$2]++ { print $2 }'); do
  index=$((index + 1))
  xz --decompress --stdout --force "$path" >"root/modules/$index.ko"
done
install packages/bin/busybox root/busybox
install "$script_directory/guest-init.sh" root/init

mkdir -p "$output_directory"
cp "packages/boot/vmlinuz-$version" "$output_directory/kernel"
(cd root && find . | cpio --quiet --create --format newc) >initramfs
mv initramfs "$output_directory/initramfs"
