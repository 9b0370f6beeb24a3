//! A night as it went in the lab, in a few lines of text, so that the simulator can play the same jobs and be compared.
//!
//! ```text
//! night SEED NODES CORES GOODPUT
//! PROGRAM START END MEGABYTES MOVES LENGTH...
//! ```
//!
//! The lengths are the tasks' native CPU seconds, in order of birth. `25x14.8` stands for 25 of 14.8 s.

use std::error::Error;
use std::fmt;

use crate::night::Program;

#[derive(Clone, Debug, PartialEq)]
pub struct Record {
    pub seed: u64,
    pub nodes: usize,
    /// Of each node.
    pub cores: u32,
    pub goodput: f64,
    pub jobs: Vec<RecordedJob>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct RecordedJob {
    pub program: Program,
    pub start: f64,
    pub end: f64,
    pub megabytes: usize,
    pub moves: u64,
    pub lengths: Vec<f64>,
}

impl fmt::Display for Record {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "night {} {} {} {:.3}", self.seed, self.nodes, self.cores, self.goodput)?;
        for RecordedJob { program, start, end, megabytes, moves, lengths } in &self.jobs {
            write!(f, "{program} {start:.1} {end:.1} {megabytes} {moves}")?;
            for run in lengths.chunk_by(PartialEq::eq) {
                match run {
                    [length] => write!(f, " {length:.2}")?,
                    _ => write!(f, " {}x{:.2}", run.len(), run[0])?,
                }
            }
            writeln!(f)?;
        }
        Ok(())
    }
}

impl Record {
    /// Empty lines and those that begin with `#` are skipped.
    pub fn parse_all(text: &str) -> Result<Vec<Record>, Box<dyn Error>> {
        let mut records = Vec::new();
        for line in text.lines().filter(|line| !line.is_empty() && !line.starts_with('#')) {
            match line.split(' ').collect::<Vec<_>>()[..] {
                ["night", seed, nodes, cores, goodput] => records.push(Record {
                    seed: seed.parse()?,
                    nodes: nodes.parse()?,
                    cores: cores.parse()?,
                    goodput: goodput.parse()?,
                    jobs: Vec::new(),
                }),
                [program, start, end, megabytes, moves, ref runs @ ..] if !runs.is_empty() => {
                    let mut lengths = Vec::new();
                    for run in runs {
                        let (count, length) = run.split_once('x').unwrap_or(("1", run));
                        lengths.extend(std::iter::repeat_n(length.parse::<f64>()?, count.parse()?));
                    }
                    records.last_mut().ok_or("a job comes before its night")?.jobs.push(RecordedJob {
                        program: program.parse()?,
                        start: start.parse()?,
                        end: end.parse()?,
                        megabytes: megabytes.parse()?,
                        moves: moves.parse()?,
                        lengths,
                    });
                }
                _ => return Err(format!("neither a night nor a job: {line}").into()),
            }
        }
        Ok(records)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_reads_back_as_it_was_written() {
        let text = "night 7 12 2 0.850\nfarm 0.0 31.5 50 40 25x14.80\nwide-pool 2.5 9.0 13 3 1.25 2x3.00\n";
        let records = Record::parse_all(text).unwrap();
        assert_eq!(records[0].jobs[1].lengths, [1.25, 3.0, 3.0]);
        assert_eq!(records[0].to_string(), text);
        assert!(Record::parse_all("farm 0.0 31.5 50 40 1.0").is_err());
    }
}
