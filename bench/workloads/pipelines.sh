#!/bin/bash
# xargs runs pipelines of three stages. Their run times are log-normal, with sigma 1: a long tail.
set -euo pipefail
export seed=$1 megabytes=$4
processes=$2 steps=$3 at_once=$5

mkdir -p out
# shellcheck disable=SC2016 # The inner shell expands them.
./lengths.sh "$seed" "$processes" "$steps" 1 | xargs --no-run-if-empty -n 2 -P "$at_once" bash -o pipefail -c '
    ./generate "$seed" "$0" "$1" | ./simulate "$seed" "$0" "$megabytes" | gzip -n >"out/$0.gz" &&
    echo "$0 $(cksum <"out/$0.gz")" >>results'
