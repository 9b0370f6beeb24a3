#!/bin/bash
# `make -j` of scripts.mk.
set -eu
unset MAKEFLAGS MAKELEVEL
exec make --silent -f scripts.mk -j "$5" SEED="$1" STEPS="$3" MB="$4" INDEXES="$(seq -s ' ' "${PART-0}" "${PARTS-1}" $(($2 - 1)))"
