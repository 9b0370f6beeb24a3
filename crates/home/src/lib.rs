//! The keeper, and the deputies that it drives.

use roam_protocol::local::KeeperSpec;

/// Keeps one job, and returns when its last process has ended.
pub fn keeper(spec: KeeperSpec) -> anyhow::Result<()> {
    anyhow::bail!("this build has no keeper for job {}", spec.job)
}

/// What `roam run` does to itself once it has been seized.
pub fn enter_job() -> std::io::Result<()> {
    Err(std::io::ErrorKind::Unsupported.into())
}
