# shellcheck shell=bash
# For cases in which the disk with roam's own program hangs. With CONTROL=1 it does not.

. "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/operating.sh"
. "$CASES/stalling-server.sh"

# install_on_server NODE: that node's daemon, keepers and runners now get their code from its server.
install_on_server() {
    serve "$1" nfs
    strip -o "$ROAM_LAB/$1/home/export/roam" "$ROAM" && on "$1" 0 sh -c 'mount --bind nfs/roam "$(command -v roam)"' &&
        restart_daemon "$1" || broken "cannot install roam on the server"
}

# hang_program NODE: the kernel forgets the program's pages, as it does when memory is short, and then the server hangs.
hang_program() {
    on "$1" 0 sh -ec 'touch export/roam; stat --cached=never -c %Y nfs/roam' >&2 || broken "cannot drop the program's pages"
    # What an idle job needs is read again.
    sleep 3
    [[ ${CONTROL:-} ]] || server "$1" STOP
}
