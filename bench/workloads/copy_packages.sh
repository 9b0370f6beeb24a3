#!/bin/bash
# Copies numpy and scipy into `packages`, like an installation that only this machine has. The files keep their times,
# so that their compiled forms stay valid.
set -eu
mkdir -p packages
for package in numpy scipy; do
    folder=$("${PYTHON:-/usr/bin/python3}" -c "import importlib.util as u; print(u.find_spec('$package').origin)")
    folder=${folder%/*}
    for part in "$folder" "$folder.libs"; do
        if [[ -d $part ]]; then cp --recursive --update --dereference --preserve=timestamps "$part" packages; fi
    done
done
