//! Guests whose timers fire at home: how many handlers they run, what each costs, and what is left of that under overload.

use std::time::Duration;

use anyhow::{Context, Result};
use roam_tests::{Job, Lab};

use crate::timed::check_interrupt;
use crate::{Size, machine};

const ROUND_MS: usize = 1500;
/// The guests of the rounds that measure the cost of a signal, and how often each gets one. That saturates nothing.
const FEW: usize = 200;
const CALM_HERTZ: usize = 10;
/// The guests of the rounds that look for the peak. Fewer would need timers that are faster than a round trip.
const MANY: usize = 1000;
const FIRST_HERTZ: usize = 5;
const NATIVE_HERTZ: usize = 2000;

/// A job of `workloads/tickers.c`.
pub struct Tickers<'a> {
    lab: &'a Lab,
    job: Job,
    pub pids: Vec<String>,
}

/// Rates a second, and CPU time for each handler.
pub struct Round {
    pub handled: f64,
    steps: f64,
    pub home_us: f64,
    hosts_us: f64,
}

impl<'a> Tickers<'a> {
    pub fn new(lab: &'a Lab, job: Job) -> Self {
        let pids = job.next_line().split(' ').map(str::to_owned).collect();
        Self { lab, job, pids }
    }

    fn send_away(&self) {
        let hosts = self.lab.nodes().count() - 1;
        let moves: String =
            self.pids.iter().enumerate().map(|(index, pid)| format!("{pid} n{}\n", 1 + index % hosts)).collect();
        let mover = self.lab.node(0).command(&["xargs", "-P", "8", "-L", "1", "roam", "move"]);
        mover.input(moves).limit(Duration::from_secs(600)).finish().ok();
    }

    pub fn round(&self, count: usize, hertz: usize) -> Result<Round> {
        check_interrupt()?;
        self.job.send(format!("{count} {ROUND_MS} {hertz}\n"));
        let [before, after] = ["begun", "ended"].map(|word| {
            self.job.line_starting(word);
            [self.lab.node(0).cpu_seconds(), self.lab.nodes().skip(1).map(|host| host.cpu_seconds()).sum()]
        });
        let line = self.job.next_line();
        let (handled, steps) = line.split_once(' ').context("two rates")?;
        let (handled, steps) = (handled.parse::<f64>()?, steps.parse()?);
        let [home_us, hosts_us] = [0, 1].map(|side| (after[side] - before[side]) * 1e9 / ROUND_MS as f64 / handled);
        Ok(Round { handled, steps, home_us, hosts_us })
    }

    fn print_cost(&self) -> Result<()> {
        let Round { home_us, hosts_us, .. } = self.round(FEW, CALM_HERTZ)?;
        let guests = self.pids.len();
        println!(
            "  among {guests:4} guests, {FEW} at {CALM_HERTZ} Hz: {home_us:.0} us of home for each, {hosts_us:.0} us of its host"
        );
        Ok(())
    }

    pub fn finish(self) {
        self.job.close_input();
        self.job.wait().ok();
    }
}

pub fn measure(size: &Size) -> Result<()> {
    let home_cores = size.cpus.unwrap_or((machine::cores() / 3).clamp(1, 8));
    let hosts = size.nodes.unwrap_or((machine::cores() - home_cores).clamp(1, 22));
    let processes = size.processes.unwrap_or(2000).max(MANY);
    println!("signals: timers of guests on {hosts} hosts, home with {home_cores} cores; lab, {} links", size.link);
    for _ in 0..size.runs {
        let lab = machine::with_link(Lab::builder(1 + hosts).node_cpus(0, home_cores), &size.link).up();
        let home = lab.node(0);
        machine::install_workloads(home);

        let native = Tickers::new(&lab, home.spawn(&format!("./tickers {MANY}")));
        let Round { handled, home_us, .. } = native.round(MANY, NATIVE_HERTZ)?;
        println!("  without roam: {handled:.0} handled a second, {home_us:.1} us for each");
        native.finish();

        for guests in [FEW, processes] {
            let tickers = Tickers::new(&lab, home.run("", &format!("tickers {guests}")));
            tickers.send_away();
            tickers.print_cost()?;
            if guests >= MANY {
                overload(&tickers)?;
            }
            tickers.finish();
        }
    }
    Ok(())
}

/// Doubles the load until a tenth of the signals merge, and then offers twice the best rate.
fn overload(tickers: &Tickers) -> Result<()> {
    let offer = |hertz| -> Result<f64> {
        let Round { handled, steps, home_us, hosts_us } = tickers.round(MANY, hertz)?;
        let offered = MANY * hertz;
        println!(
            "  {offered:6} a second: {handled:.0} handled, {steps:.0} steps; {home_us:.0} us of home, {hosts_us:.0} us of hosts"
        );
        Ok(handled)
    };
    let (mut hertz, mut peak) = (FIRST_HERTZ, offer(FIRST_HERTZ)?);
    while peak >= 0.9 * (MANY * hertz) as f64 {
        hertz *= 2;
        peak = peak.max(offer(hertz)?);
    }
    let share = offer(((2.0 * peak) as usize).div_ceil(MANY).max(FIRST_HERTZ))? / peak;
    let returned = tickers.lab.node(0).ps().iter().filter(|row| row["node"] == "n0").count() - 1;
    println!("  peak {peak:.0} handled a second; {share:.2} of that at twice the load; {returned} guests came home");
    Ok(())
}
