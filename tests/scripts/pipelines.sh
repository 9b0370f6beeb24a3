#!/bin/bash
# Coreutils in pipelines and on a tree of files.
set -eu
cd "$(mktemp -d)"
trap 'rm -r "$PWD"' EXIT

seq 200000 | tr 0-9 3790148265 | sort | uniq | tee sorted | cut -c1-2 | uniq -c | sort -k1,1nr -k2 | head -3
yes | head -c 3000000 | tr y n | sha256sum
mkdir -p tree/deep
split -l 50000 sorted tree/deep/part.
ln -s deep/part.aa tree/link
cp -a tree copy
chmod -R go= copy
find copy -type f -print0 | sort -z | xargs -0 stat -c '%n %s %a'
tar -cf - -C copy . | tar -tf - | sort
cat copy/deep/* | cmp - sorted
dd if=sorted bs=4k skip=3 count=5 status=none | md5sum
tac tree/link | tail -n 2 | paste -sd+
factor 1000000016000000063
