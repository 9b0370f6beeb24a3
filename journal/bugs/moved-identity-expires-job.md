# A change of `identity` keeps renewals from running jobs

Found by a model testing the operator's tools, at 06973583. It breaks E3, as 1505b09d does.

## How it shows
In a cluster with `--lifetime`, a home's identity folder is copied, `identity` is changed, and the daemon is reloaded. The node is renewed and stays up. Once the old certificate has run out, a job from before gets no new host: "received fatal alert: CertificateExpired". After the same change on a host, its guests cannot move on to a third node. Links that exist go on.

## Cause
Keepers and runners look for a renewed certificate in the folder of their spec, and the daemon writes only to the new one.

## Fix
None yet. One to try: refuse the change while the node has jobs or guests, as for `socket`.

## Test
`tests/cases/moved-identity-expires-job`, expected to fail.
