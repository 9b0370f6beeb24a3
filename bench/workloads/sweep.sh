#!/bin/bash
# A shell loop starts all copies of a dynamically linked program. Their run times are log-normal, with sigma 0.6.
set -eu
seed=$1 processes=$2 steps=$3 megabytes=$4 at_once=$5

started=0
mapfile -t points < <(./lengths.sh "$seed" "$processes" "$steps" 0.6)
for point in "${points[@]}"; do
    if ((started++ >= at_once)); then wait -n; fi
    ./sweep_point "$seed" "${point% *}" "${point#* }" "$megabytes" >>results &
done
wait
