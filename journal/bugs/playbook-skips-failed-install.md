# The playbook does not repeat an installation that has failed

Found by a model testing the operator's tools, at 1505b09d.

## How it shows
`dpkg` fails once, as when another upgrade holds its lock. `examples/ansible.yml` is run again, skips the installation and reports no failure. A member keeps its old version.

It breaks M20, and the playbook's own "It can be run again".

## Cause
The installation has `when: copied.changed`, and the first run has copied the package already.

## Fix
A successful installation leaves a file that is named by the package's checksum, and the task runs unless that is there.

## Test
`tests/cases/slow/playbook-skips-failed-install`, with a stand-in for `dpkg`. `make test` leaves it out, since it needs Ansible.
