# shellcheck shell=bash
# lib.sh, for a case in which every `bpf` call is refused.

. "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/lib.sh"
if [[ ! ${LACKS_BPF:-} ]]; then
    wrapper=$(mktemp -p /var/tmp) && gcc -o "$wrapper" "$CASES/without-bpf.c" || broken "cannot compile without-bpf.c"
    LACKS_BPF=$wrapper exec "$wrapper" "$0"
fi
rm "$LACKS_BPF"
