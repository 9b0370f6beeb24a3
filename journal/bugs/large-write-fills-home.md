# One large write under `--recover` fills a small home

**Found by** a model writing tests for other bugs. A guest of 350 MB wrote 240 MB in one call, and the kernel of its home of 330 MB killed it. With 1 GB there the write was made.

**Open.** The cause has not been looked for. `tests/cases/large-write-fills-home` shows it.
