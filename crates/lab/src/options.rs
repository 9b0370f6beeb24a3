//! The options of `roam lab up`.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};

pub const MAX_NODES: usize = 2000;
const DEFAULT_MEMORY_BYTES: u64 = 8 << 30;
/// Enough for a node's own processes to start.
const LEAST_MEMORY_BYTES: u64 = 32 << 20;

#[derive(Debug, clap::Args)]
pub struct Up {
    /// How many nodes; they are named n0, n1, ...
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=MAX_NODES as i64))]
    nodes: u16,
    /// Whole cores, or a fraction of one, for each node or for the one named; repeatable [default: 1]
    #[arg(long, value_name = "[NODE=]C", value_parser = |text: &str| Setting::parse(text, parse_cpus))]
    cpus: Vec<Setting<Cpus>>,
    /// Memory for each node or for the one named; repeatable [default: 8G]
    #[arg(long, value_name = "[NODE=]SIZE", value_parser = |text: &str| Setting::parse(text, parse_memory))]
    memory: Vec<Setting<u64>>,
    /// Have each node, or the one named, report fewer CPU features, like x86-64-v3 or native,-avx512; repeatable
    #[arg(long, value_name = "[NODE=]FEATURES", value_parser = |text: &str| Setting::parse(text, parse_features))]
    cpu_features: Vec<Setting<Option<String>>>,
    /// The CPU features that the jobs of each node, or of the one named, are shown; repeatable
    #[arg(long, value_name = "[NODE=]FEATURES", value_parser = |text: &str| Setting::parse(text, parse_features))]
    baseline: Vec<Setting<Option<String>>>,
    /// The speed of each node's link, or of the one named, each way, like 1gbit or 100mbit; repeatable [default: unshaped]
    #[arg(long, value_name = "[NODE=]RATE", value_parser = |text: &str| Setting::parse(text, |text| parse_rate(text).map(Some)))]
    link: Vec<Setting<Option<u64>>>,
    /// Add this much to the round trip between any two nodes, like 1ms or 300us
    #[arg(long, value_name = "TIME", value_parser = parse_delay)]
    pub(crate) delay: Option<Duration>,
    /// Turn automatic moves off
    #[arg(long)]
    pub(crate) manual: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Cpus {
    /// Cores for all that the node does.
    Whole(usize),
    /// A share of one core, for programs only.
    Share(f64),
}

impl Cpus {
    pub fn slots(self) -> usize {
        match self {
            Cpus::Whole(count) => count,
            Cpus::Share(_) => 1,
        }
    }
}

impl Up {
    pub(crate) fn cpus_by_node(&self) -> Result<Vec<Cpus>> {
        by_node(self.nodes.into(), Cpus::Whole(1), &self.cpus)
    }

    /// Lines for each node's roam.toml.
    pub(crate) fn cpu_settings_by_node(&self) -> Result<Vec<String>> {
        let line =
            |key: &str, value: Option<String>| value.map_or(String::new(), |value| format!("{key} = {value:?}\n"));
        let features = by_node(self.nodes.into(), None, &self.cpu_features)?;
        let both = features.into_iter().zip(by_node(self.nodes.into(), None, &self.baseline)?);
        Ok(both.map(|(features, baseline)| line("cpu_features", features) + &line("baseline", baseline)).collect())
    }

    pub(crate) fn links_by_node(&self) -> Result<Vec<Option<u64>>> {
        by_node(self.nodes.into(), None, &self.link)
    }

    pub(crate) fn memory_by_node(&self) -> Result<Vec<u64>> {
        by_node(self.nodes.into(), DEFAULT_MEMORY_BYTES, &self.memory)
    }
}

/// A value for one node or for all.
#[derive(Clone, Debug)]
struct Setting<T> {
    node: Option<String>,
    value: T,
}

impl<T> Setting<T> {
    fn parse(text: &str, parse_value: fn(&str) -> Result<T>) -> Result<Self> {
        let (node, value) = text.split_once('=').map_or((None, text), |(node, value)| (Some(node.to_owned()), value));
        Ok(Setting { node, value: parse_value(value)? })
    }
}

/// A value for one node wins over one for all, in whichever order they were given.
fn by_node<T: Clone>(count: usize, default: T, settings: &[Setting<T>]) -> Result<Vec<T>> {
    let for_all = settings.iter().rfind(|setting| setting.node.is_none());
    let mut values = vec![for_all.map_or(default, |setting| setting.value.clone()); count];
    for Setting { node, value } in settings {
        if let Some(name) = node {
            values[node_index(name, count)?] = value.clone();
        }
    }
    Ok(values)
}

pub fn node_index(name: &str, count: usize) -> Result<usize> {
    let index = name.strip_prefix('n').and_then(|digits| digits.parse().ok()).filter(|&index| index < count);
    index.with_context(|| format!("there is no node '{name}'; this lab has n0 to n{}", count - 1))
}

fn parse_cpus(text: &str) -> Result<Cpus> {
    match text.parse::<f64>() {
        Ok(share) if (0.001..1.0).contains(&share) => Ok(Cpus::Share(share)),
        Ok(count) if (1.0..=4096.0).contains(&count) && count.fract() == 0.0 => Ok(Cpus::Whole(count as usize)),
        _ => bail!("give a whole number of cores, or a fraction of one from 0.001 up"),
    }
}

fn parse_features(text: &str) -> Result<Option<String>> {
    text.parse::<roam_protocol::cpu::Features>().map_err(anyhow::Error::msg)?;
    Ok(Some(text.to_owned()))
}

fn parse_memory(text: &str) -> Result<u64> {
    let bytes = parse_size::Config::new().with_binary().parse_size(text).context("give a size like 512M or 8G")?;
    ensure!(bytes >= LEAST_MEMORY_BYTES, "a node needs at least {}M", LEAST_MEMORY_BYTES >> 20);
    Ok(bytes)
}

/// In bits a second.
fn parse_rate(text: &str) -> Result<u64> {
    let rate = text.to_lowercase().strip_suffix("bit").and_then(|number| parse_size::parse_size(number).ok());
    rate.filter(|&rate| rate >= 8000).context("give a rate like 100mbit or 1gbit, of at least 8kbit")
}

fn parse_delay(text: &str) -> Result<Duration> {
    let delay = text.parse::<jiff::SignedDuration>().ok().and_then(|delay| Duration::try_from(delay).ok());
    delay
        .filter(|delay| *delay <= Duration::from_secs(1))
        .context("give a time like 1ms, 0.5ms or 300us, of at most 1s")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_are_binary_and_rates_decimal() {
        assert_eq!(parse_memory("1.5G").unwrap(), 3 << 29);
        assert_eq!(parse_memory("64MiB").unwrap(), 64 << 20);
        assert_eq!(parse_rate("1Gbit").unwrap(), 1_000_000_000);
        assert_eq!(parse_delay("0.5ms").unwrap(), Duration::from_micros(500));
        assert!(parse_delay("1").is_err() && parse_delay("-1ms").is_err());
        assert!(parse_memory("8").is_err() && parse_rate("1g").is_err() && parse_cpus("1.5").is_err());
    }

    #[test]
    fn a_named_node_wins_in_either_order() {
        let settings = ["n1=4", "0.5"].map(|text| Setting::parse(text, parse_cpus).unwrap());
        assert_eq!(by_node(2, Cpus::Whole(1), &settings).unwrap(), [Cpus::Share(0.5), Cpus::Whole(4)]);
        assert!(by_node(1, Cpus::Whole(1), &settings).is_err());
    }
}
