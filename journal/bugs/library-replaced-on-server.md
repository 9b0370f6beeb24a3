# A guest dies when its library is replaced on a FUSE server

Found by a model trying to break [the fix for rewritten libraries](library-changed-on-server.md), which brought it.

## How it showed
A library is read at home. Another client then renames a shorter file over it, as a build or `pip` does. At its next call the guest ends by SIGBUS. Natively it runs on.

## Cause
After a use at home, the next reply asked the server for the file's status. A server that goes by names answers for the new file, and home's kernel cuts the mapped one to that length.

## Fix
The server is no longer asked about libraries and programs. Replacing one is ordinary, and rewriting one in place crashes its programs natively too, so the old bytes are the lesser bug.
Asking within 250 ms of the use, and not at the next reply, was tried first. It only narrowed the window, and the case still failed.

## Tests
`tests/cases/library-replaced-on-server`. For data the question stays, since it prevents wrong bytes, and so does this death (`data-replaced-on-server`, which is expected to fail).
