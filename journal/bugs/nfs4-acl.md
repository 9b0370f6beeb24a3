# A file that an NFSv4 ACL denied to one user counted as public

## How it showed
Such a program stayed in a host's cache after its job, where any later job that knew its hash could have it.

## Cause
Only the mode and POSIX ACLs were looked at, besides the answer for a stranger.

## Fix
A file is private if its `system.nfs4_acl`, or that of a folder above it, denies a needed right to anyone, or cannot be read.

## Test
`tests/cases/nfs4-acl`, with a FUSE server that gives that attribute. No real NFS server was tried.

## Cost
One more request for the file and each folder above it, when it is hashed.

## Attacks
A second reader only read it. The test server has the new attribute only with `$WITH_ACLS`, so the older cases that use it are unchanged.
