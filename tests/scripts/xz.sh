#!/bin/bash
# xz with four threads, there and back.
set -euo pipefail
cd "$(mktemp -d)"
trap 'rm -r "$PWD"' EXIT

xz -T4 --block-size=1MiB --stdout /usr/bin/python3.11 >python.xz
sha256sum python.xz
xz -T4 --decompress --stdout python.xz >python
cmp python /usr/bin/python3.11 && echo "the same again"
