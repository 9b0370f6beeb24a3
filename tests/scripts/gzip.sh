#!/bin/bash
# gzip on files and on pipes.
set -eu
cd "$(mktemp -d)"
trap 'rm -r "$PWD"' EXIT

seq 1000000 >numbers
gzip -9 --no-name --keep numbers
sha256sum numbers.gz
gzip -1 <numbers | gunzip | cmp - numbers
rm numbers
gunzip numbers.gz
wc numbers
