//! The errors that the kernel keeps to itself. Only a tracer sees them, in a call that a signal or a stop cut short.

/// Restart, unless a handler without `SA_RESTART` runs.
pub const ERESTARTSYS: i64 = 512;
/// Restart whatever happens.
pub const ERESTARTNOINTR: i64 = 513;
/// Restart, unless a handler runs.
pub const ERESTARTNOHAND: i64 = 514;
/// Go on by `restart_syscall`, unless a handler runs. The deadline is kept inside the kernel.
pub const ERESTART_RESTARTBLOCK: i64 = 516;
