#!/busybox sh
# The first process of the guest. The host's share `job` has the list `directories` and the script
# `command`, and receives `exit_status`.
set -e
/busybox mkdir -p /bin /root_file_system
/busybox --install -s /bin
for module in /modules/*.ko; do insmod "$module"; done

mount -t tmpfs tmpfs /root_file_system
cd /root_file_system
mkdir -p proc sys dev tmp root run/job var
for name in bin sbin lib lib64; do ln -s "usr/$name" "$name"; done
ln -s /run var/run
mount -t proc proc proc
mount -t sysfs sysfs sys
mount -t devtmpfs devtmpfs dev
ln -s /proc/self/fd dev/fd
mkdir dev/shm
mount -t tmpfs tmpfs dev/shm
mount -t 9p -o trans=virtio job run/job

# Each directory of the host is read-only, under an overlay in the guest's memory.
index=0
while read -r directory; do
  layers=run/layers/$((index += 1))
  mkdir -p "$layers/lower" "$layers/upper" "$layers/work" ".$directory"
  mount -t 9p -o trans=virtio,ro,cache=loose,msize=512000 "directory$index" "$layers/lower"
  mount -t overlay -o "lowerdir=$layers/lower,upperdir=$layers/upper,workdir=$layers/work" \
    overlay ".$directory"
done <run/job/directories

cat >run/start <<'SCRIPT'
export PATH=/usr/bin:/usr/sbin HOME=/root
trap 'echo $? >/run/job/exit_status; sync; /run/busybox poweroff -f' EXIT
set -eo pipefail
stty -onlcr
ip link set lo up
# The Soft-RoCE driver needs the initial network namespace, so each end accepts a local sender.
echo 1 >/proc/sys/net/ipv4/conf/all/accept_local
ip link add fabric0 mtu 9000 type veth peer name fabric1 mtu 9000
for index in 0 1; do
  ip address add "192.0.2.$((index + 1))/24" dev "fabric$index"
  ip link set "fabric$index" up
done
for index in 0 1; do rdma link add "rxe$index" type rxe netdev "fabric$index"; done
ulimit -l unlimited -n 65536
export KVHANDOFF_RDMA_GUEST=1
bash /run/job/command </dev/null 2>&1 | cat
SCRIPT
cp /busybox run/
exec switch_root . /bin/bash /run/start
