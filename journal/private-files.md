# Private files on other people's machines

## The problem
A host kept a copy of every file that a guest had mapped, under its hash, until the cache was full. A file of mode 0600 was
still there a minute after its job, any login could list the hashes, and a member that named a hash was given the bytes: a
runner looked in the common cache for whatever a home asked for, and fed whoever reached it.

## Which files are public
| test | what it misses |
|---|---|
| The mode of the file and its folders | ACLs, file servers with rules of their own, FUSE mounts that admit one user |
| Asking the kernel as a user with no rights | Mode 0604, and an ACL that bars one user: both admit a stranger but not everyone |
| **Both, and no POSIX ACL on the way** | chosen. An ACL that only grants makes a file private, which costs a fetch for each job |

The stranger is a short-lived thread with a user ID that nobody has. Changing only the file-system ID would not do, since FUSE
looks at the others. With the ID of `nobody`, that user's processes could kill the keeper. The path comes from the open file,
and must lead back to the same inode, so a deleted file, or one in another mount namespace, is private. So is a file in a
folder of mode 0711, whose name may be the secret.

## Where private copies live
| option | why not |
|---|---|
| A folder for each job, removed at its end | After a crash somebody has to find it, and a node that stays off keeps it |
| `memfd` | Up to 2 GB for each file that no reservation covers, and that the kernel cannot drop |
| **`O_TMPFILE` on the cache's disk** | chosen. The kernel frees it with its last use, or at the next mount after a power cut |

The runner keeps the latest 1,024 open while the job's link lasts, which serves the job's later processes and its other hosts.

## Why a hash opens nothing
The ID of a private file or template includes a random secret of the job. We first meant to use the job's key, but every host
that is merely asked for room learns that. As part of the ID the secret needs no check of its own that could be forgotten: a
request without it names something that does not exist. Relaying did not change. In the test, a private file of 40 MB goes to three
hosts, and home sends less than two copies.
