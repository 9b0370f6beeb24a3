# shellcheck shell=bash
# For cases whose program is both a FUSE server that honours interruptions, and its client.

. "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/lib.sh"
need libfuse3-dev

compile_server() { compile n0 "$@" -pthread -D_FILE_OFFSET_BITS=64 -lfuse3; }

# mount_server NAME: has that program serve /home/mounted on n0.
mount_server() {
    mkdir "$N0_HOME/mounted"
    on n0 0 "./$1" -f -o allow_other mounted >&2 &
    within 60 on n0 0 mountpoint -q mounted || broken "cannot mount a FUSE file system"
}
