//! The runner, its sandbox and the file cache.
