# A member can have a host knock at other addresses

**Open.**

## How it shows
Root on two members gives one of them the address and port of a service that only a third node can reach, and moves a process from the third to it. The third connects to the service, and `roam move` says how that failed.

## Cause
Each member says at which address it is, and a host sends pages to the address that home names. Only [the loopback is refused](bug-loopback-scan.md).

## Why it is not mended
An address can be proved only by knocking at it. A cure needs the administrator to list the cluster's networks, or addresses in the certificates, which machines with DHCP cannot have. Hiding the error would leave its timing.
The attacker cannot choose what is sent, nor read an answer.

## Test
`tests/cases/knock-elsewhere`, which is expected to fail.
