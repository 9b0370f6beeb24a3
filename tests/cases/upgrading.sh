# shellcheck shell=bash
# For cases about a change of protocol.
. "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/operating.sh"

# Gives every node the same program with another protocol. Their daemons are not told.
install_next_version() {
    perl -0777 -pe "s/$("$ROAM" --version | cut -d' ' -f4)/0dd0dd00/g" "$ROAM" >"$ROAM_LAB/bin/next" &&
        chmod 755 "$ROAM_LAB/bin/next" && mv "$ROAM_LAB"/bin/{next,roam} || broken "cannot install another version"
}
