# Emulated machines a, b and c with Debian 12, its kernel, systemd and logind. c has cgroup v1, and the others v2.
# Their disks are thrown away, and their network is a bridge in the caller's own namespace.

declare -A NUMBER=([a]=1 [b]=2 [c]=3) EMULATOR
work=$PWD/target/machines

# Takes a few minutes, the first time.
make_disk() {
  [[ ! $work/disk -nt ${BASH_SOURCE[0]} ]] || return 0
  local root=$work/root number
  rm -rf "$work" && mkdir -p "$work"
  debootstrap --variant=minbase \
    --include=linux-image-cloud-amd64,systemd-sysv,udev,dbus,libpam-systemd,openssh-server,iproute2,procps,man-db,curl,python3,network-manager,needrestart \
    bookworm "$root" >"$work/debootstrap.log"
  ssh-keygen -qt ed25519 -N '' -f "$work/key"
  install -Dm600 "$work/key.pub" "$root/root/.ssh/authorized_keys"
  for number in "${NUMBER[@]}"; do
    printf '[Match]\nMACAddress=52:54:00:00:00:0%s\n[Network]\nAddress=10.64.0.%s/24\nLinkLocalAddressing=no\n' \
      "$number" "$number" >"$root/etc/systemd/network/$number.network"
  done
  chroot "$root" sh -c 'systemctl --quiet enable systemd-networkd; systemctl --quiet disable NetworkManager; useradd -ms /bin/bash ada; rm -f /etc/hostname /etc/resolv.conf'
  cp "$root"/boot/vmlinuz-* "$work/kernel"
  cp "$root"/boot/initrd.img-* "$work/initrd"
  mkfs.ext4 -qd "$root" "$work/draft" 4G >/dev/null
  mv "$work/draft" "$work/disk"
  rm -rf "$root"
}

make_network() {
  ip link add switch type bridge
  ip address add 10.64.0.254/24 dev switch
  ip link set switch up
  local name
  for name in "${!NUMBER[@]}"; do
    ip tuntap add "to-$name" mode tap
    ip link set "to-$name" master switch up
  done
}

# A machine keeps its disk through `reboot`.
switch_on() {
  local options="root=/dev/vda rw console=ttyS0 systemd.hostname=$1"
  [[ $1 != c ]] || options+=" systemd.unified_cgroup_hierarchy=0"
  rm -f "$work/$1".{in,out} && mkfifo "$work/$1".{in,out}
  qemu-system-x86_64 -accel tcg -cpu max,la57=off -smp 2 -m 1G -display none -serial "file:$work/$1.console" \
    -monitor "pipe:$work/$1" -kernel "$work/kernel" -initrd "$work/initrd" -append "$options" \
    -drive "file=$work/disk,format=raw,if=virtio,snapshot=on" \
    -nic "tap,ifname=to-$1,script=no,model=virtio-net-pci,mac=52:54:00:00:00:0${NUMBER[$1]}" &
  EMULATOR[$1]=$!
}

switch_all_off() {
  kill "${EMULATOR[@]}" 2>/dev/null || true
}

on() {
  ssh -F /dev/null -i "$work/key" -o StrictHostKeyChecking=no -o UserKnownHostsFile=/dev/null -o LogLevel=error \
    -o ConnectTimeout=20 -o ServerAliveInterval=30 "root@10.64.0.${NUMBER[$1]}" "${@:2}"
}

press_a_key() {
  echo "sendkey ret" >"$work/$1.in"
}

wake() {
  echo system_wakeup >"$work/$1.in"
}
