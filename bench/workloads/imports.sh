#!/bin/bash
# A shell loop starts Python scripts that import numpy and scipy from the folder that copy_packages.sh has made here.
set -eu
seed=$1 processes=$2 steps=$3 megabytes=$4 at_once=$5

export PYTHONPATH=$PWD/packages
started=0
for ((index = ${PART-0}; index < processes; index += ${PARTS-1})); do
    if ((started++ >= at_once)); then wait -n; fi
    "${PYTHON:-/usr/bin/python3}" scipy_point.py "$seed" "$index" "$steps" "$megabytes" &
done
wait
