# The playbook does not repeat an installation that has failed

Found by a model testing the operator's tools, at 1505b09d. Still open; no fix has been tried.

## How it shows
`dpkg` fails once, as when another upgrade holds its lock. `examples/ansible.yml` is run again, skips the installation and reports no failure. A member keeps its old version.

It breaks M20, and the playbook's own "It can be run again".

## Cause
The installation has `when: copied.changed`, and the first run has copied the package already.

## Test
None, since the cases have no Ansible. It showed 2 of 2 times on a node of the lab, with a stand-in for `dpkg` that failed in the first run. Without that failure the package was installed.
