# shellcheck shell=bash disable=SC2034,SC2154
# What the .deb and the RPM share. Lays the files out in a new $root, and sets $program, $version and $share.
# The caller is in the project's root, and has set $units and $zsh_functions to its distribution's folders.

umask 022
program=${ROAM_BIN:-target/release/roam}
# Each commit is an upgrade of the one before.
version=$("$program" --version | cut -d' ' -f2)+$(git rev-list --count HEAD 2>/dev/null || echo 0)
SOURCE_DATE_EPOCH=$(git log -1 --format=%ct 2>/dev/null || date +%s)
export SOURCE_DATE_EPOCH
root=$(mktemp -d)
trap 'rm -rf "$root"' EXIT
chmod 755 "$root"
share=$root/usr/share

install -Ds "$program" "$root/usr/bin/roam"
install -Dm644 -t "$root/$units" packaging/roam.service packaging/roam-sleep.service packaging/roam-shutdown.service
install -D packaging/before-network-sleeps "$root/usr/lib/NetworkManager/dispatcher.d/pre-down.d/50-roam"
install -Dm644 -t "$root/etc/roam" packaging/roam.toml
install -Dm644 -t "$share/roam" packaging/prometheus/alerts.yml
install -Dm644 -t "$share/doc/roam" LICENSE-MIT README.md docs/*.md

"$program" completions bash | install -Dm644 /dev/stdin "$share/bash-completion/completions/roam"
"$program" completions zsh | install -Dm644 /dev/stdin "$share/zsh/$zsh_functions/_roam"
"$program" completions fish | install -Dm644 /dev/stdin "$share/fish/vendor_completions.d/roam.fish"

mkdir -p "$share"/man/man{1,5}
"$program" manual "$share/man/man1"
{
  printf '%s\n' '.TH roam.toml 5' '.SH NAME' 'roam.toml \- settings of the daemon of roam' '.SH DESCRIPTION' \
    'This is /etc/roam/roam.toml as it is installed.' '.PP' '.nf'
  sed 's/-/\\-/g' packaging/roam.toml
  printf '%s\n' '.fi' '.SH SEE ALSO' 'roam(1), roam\-daemon(1), roam\-doctor(1)'
} >"$share/man/man5/roam.toml.5"
gzip -9n "$share"/man/man*/*
