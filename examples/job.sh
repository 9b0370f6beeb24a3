#!/bin/bash
# job.sh SLABS PHOTONS
#
# A researcher's job: one process for each thickness of slab, all started at once. Run it as it is, or as
# `roam run ./job.sh 24 10000000` to have it spread over the cluster.
rm -f results
for thickness in $(seq -f %.2f 4 0.25 1000 | head -n "$1"); do
    ./photons "$thickness" "$2" >>results &
done
wait
