# A home that is not to wait for an outage still waits 8 s more

**Found by** a model testing the core.

**How it showed.** With `outage_seconds = 0` and home cut off from both other nodes, home gave its host up after 7 s, but the replay began only after 15 s. The changelog says that the job goes on at home
as soon as home is cut off. With only the host cut off, the replay began after 7 s.

**Cause,** by reading. `Search::run` asks for any other node before home, even when home seems to be cut off, and waits for that request to fail.

**Fix.** A home that is cut off asks itself first.

**Test.** `tests/cases/unawaited-outage-waits`.
