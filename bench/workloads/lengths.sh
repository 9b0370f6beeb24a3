#!/bin/bash
# `lengths.sh SEED COUNT MEAN SIGMA` prints a line `INDEX STEPS` for each process of this $PART of a job. The steps are
# log-normal, and scaled so that the whole job's mean is exactly MEAN, whatever the seed.
exec awk -v seed="$1" -v count="$2" -v mean="$3" -v sigma="$4" -v part="${PART-0}" -v parts="${PARTS-1}" 'BEGIN {
    srand(seed)
    for (i = 0; i < count; i++) sum += factor[i] = exp(sigma * sqrt(-2 * log(1 - rand())) * cos(6.283185307 * rand()))
    for (i = part; i < count; i += parts) printf "%d %.0f\n", i, mean * factor[i] * count / sum
}'
