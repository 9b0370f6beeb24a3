//! The runner, its sandbox and the file cache.

use roam_protocol::local::RunnerSpec;

/// Hosts one job's bodies.
pub fn runner(spec: RunnerSpec) -> anyhow::Result<()> {
    anyhow::bail!("this build has no runner for the job from {}", spec.home)
}
