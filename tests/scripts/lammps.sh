#!/bin/bash
# LAMMPS: a Lennard-Jones crystal melts, and then trades atoms with a reservoir by Monte Carlo. The motion is chaotic,
# so one wrong bit anywhere shows in the last lines.
set -euo pipefail

lmp -log none <<'END' | grep -E '^ +[0-9]+ +[0-9]+ +[-0-9.e]+ +[-0-9.e]+ +[-0-9.e]+ *$'
units lj
lattice fcc 0.7
region box block 0 10 0 10 0 10
create_box 1 box
create_atoms 1 box
mass 1 1.0
velocity all create 3.0 87287
pair_style lj/cut 2.5
pair_coeff 1 1 1.0 1.0
fix motion all nve
thermo_style custom step atoms temp pe press
thermo_modify format float %.17g
thermo 500
run 6000
compute_modify thermo_temp dynamic/dof yes
fix reservoir all gcmc 10 100 100 1 29494 2.0 -1.25 0.5
run 500
END
