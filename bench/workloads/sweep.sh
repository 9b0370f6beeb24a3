#!/bin/bash
# A shell loop starts all copies of a dynamically linked program. Their run times are log-normal, with sigma 0.6.
set -eu
seed=$1 processes=$2 steps=$3 megabytes=$4 at_once=$5

# Scaled so that the mean is exactly $steps, whatever the seed.
lengths=$(awk -v seed="$seed" -v count="$processes" -v mean="$steps" 'BEGIN {
    srand(seed)
    for (i = 0; i < count; i++) sum += factor[i] = exp(0.6 * sqrt(-2 * log(1 - rand())) * cos(6.283185307 * rand()))
    for (i = 0; i < count; i++) printf "%.0f\n", mean * factor[i] * count / sum
}')

index=0 started=0
for length in $lengths; do
    if ((index % ${PARTS-1} != ${PART-0})); then index=$((index + 1)); continue; fi
    if ((started++ >= at_once)); then wait -n; fi
    ./sweep_point "$seed" "$index" "$length" "$megabytes" >>results &
    index=$((index + 1))
done
wait
