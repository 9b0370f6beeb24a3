//! What `roam run --cpus` does before it becomes the command. The keeper does the rest.

use std::process::Command;

use roam_protocol::local::MOST_CPUS;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

const OPENMP: &str = "OMP_NUM_THREADS";
/// The libraries that would start a thread for each CPU. Most obey the first, but joblib sets the others for its workers unless they
/// are set. Some have a value that means "as the first", which a script may yet change. MKL is left out, since PyTorch refuses
/// that value of its variable.
const THREAD_VARIABLES: [(&str, Option<i64>); 5] = [
    (OPENMP, None),
    ("OPENBLAS_NUM_THREADS", Some(0)),
    ("BLIS_NUM_THREADS", Some(-1)),
    ("NUMEXPR_NUM_THREADS", None),
    ("NUMBA_NUM_THREADS", None),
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
    let asked = std::env::var(OPENMP).ok().and_then(|list| list.split(',').next()?.parse::<u32>().ok());
    for (name, as_openmp) in THREAD_VARIABLES {
        if std::env::var_os(name).is_none_or(|value| value.is_empty()) {
            command.env(name, as_openmp.unwrap_or(asked.unwrap_or(1).into()).to_string());
        }
    }
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let wanted = (DESCRIPTORS_PER_CPU * u64::from(count)).min(maximum.unwrap_or(u64::MAX));
    let _ = setrlimit(Resource::Nofile, Rlimit { current: current.map(|current| current.max(wanted)), maximum });
}
