//! What `roam run --cpus` does before it becomes the command. The keeper does the rest.

use std::process::Command;

use roam_protocol::local::MOST_CPUS;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// The libraries that would start a thread for each CPU. Most obey the first, but joblib sets the others for its workers.
const THREAD_VARIABLES: [&str; 6] = [
    "OMP_NUM_THREADS",
    "OPENBLAS_NUM_THREADS",
    "MKL_NUM_THREADS",
    "BLIS_NUM_THREADS",
    "NUMEXPR_NUM_THREADS",
    "NUMBA_NUM_THREADS",
];
/// GNU parallel wants four for each of its processes, and Python's pools two.
const DESCRIPTORS_PER_CPU: u64 = 5;

#[derive(Clone, Copy)]
pub enum Cpus {
    All,
    Count(u32),
}

pub fn parse(text: &str) -> Result<Cpus, String> {
    match text.parse() {
        _ if text == "all" => Ok(Cpus::All),
        Ok(count @ 1..=MOST_CPUS) => Ok(Cpus::Count(count)),
        _ => Err(format!("give a number from 1 to {MOST_CPUS}, or `all`")),
    }
}

/// Makes room for a pool of `count` processes, which have one thread each unless the user has asked for more.
pub fn prepare(command: &mut Command, count: u32) {
    let asked = std::env::var(THREAD_VARIABLES[0]).ok().and_then(|list| list.split(',').next()?.parse::<u32>().ok());
    for name in THREAD_VARIABLES.into_iter().filter(|name| std::env::var_os(name).is_none_or(|value| value.is_empty()))
    {
        // OpenBLAS takes a zero to mean the value of the first, which a script may yet change.
        command.env(name, if name == "OPENBLAS_NUM_THREADS" { 0 } else { asked.unwrap_or(1) }.to_string());
    }
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let wanted = (DESCRIPTORS_PER_CPU * u64::from(count)).min(maximum.unwrap_or(u64::MAX));
    let _ = setrlimit(Resource::Nofile, Rlimit { current: current.map(|current| current.max(wanted)), maximum });
}
