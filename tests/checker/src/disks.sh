# disks.sh fill|free: leaves roam no free block on this node, or gives it room again.
# Its lasting folders move to a full tmpfs meanwhile, since the real disk may be shared with other nodes.
set -e
for folder in /var/cache/roam /var/lib/roam; do
    real=/tmp/real-$(echo $folder | tr / -)
    if [ "$1" = fill ]; then
        mkdir -p $real $real-full
        mount --bind $folder $real
        mount -t tmpfs tmpfs $real-full
        cp -a $real/. $real-full || true
        mount --bind $real-full $folder
        umount $real-full
    else
        # Never in place: a guest may have the old file mapped.
        cp -au --remove-destination $folder/. $real || true
        umount --lazy $folder $real
    fi
done
for folder in /var/cache/roam /var/lib/roam /tmp /var/tmp /run /dev/shm; do
    [ "$(findmnt --noheadings --output FSTYPE --mountpoint $folder | tail -1)" = tmpfs ] || continue
    if [ "$1" = fill ]; then
        head -c 4096 /dev/zero >$folder/filler || true
        # This is refused if the folder has grown since it was measured.
        for _ in 1 2 3 4 5; do
            mount -o "remount,size=$(df -k --output=used $folder | tail -1 | tr -d ' ')k" $folder && break
        done
    else
        mount -o remount,size=50% $folder
    fi
    rm -f /tmp/real-*/filler
done
