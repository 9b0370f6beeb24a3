#!/bin/bash
# Eight short commands around small_point, with the same arguments and output.
set -eu
mkdir -p "runs/$4"
cd "runs/$4"
cp ../../small_script.sh input
sed "s/runs/$1/" input >config
date >log
../../small_point "$@" >out
gzip --keep out
mv out result
cat result
rm -r "../$4"
