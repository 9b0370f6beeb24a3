//! What one event costs home among 5,000 guests on 250 hosts, beside 200 on 10. Both make as many events a second, and all guests take part.

use std::time::Duration;

use anyhow::Result;

use crate::signals::Tickers;
use crate::{Size, machine, mixed};

const GUESTS_PER_HOST: usize = 20;
const FEW_HOSTS: usize = 10;
/// Of each guest in the larger cluster, a second.
const APPENDS: usize = 4;
const SIGNALS: usize = 2;
const ROUND_SECONDS: f64 = 2.0;

pub fn measure(size: &Size) -> Result<()> {
    let home_cores = size.cpus.unwrap_or((machine::cores() / 4).clamp(1, 8));
    let factor = (size.nodes.unwrap_or(250 * home_cores / 8) / FEW_HOSTS).max(1);
    println!(
        "event-cost: home with {home_cores} cores, {GUESTS_PER_HOST} guests on each host; lab, {} links",
        size.link
    );
    for _ in 0..size.runs {
        let few = costs(size, home_cores, FEW_HOSTS, factor)?;
        let many = costs(size, home_cores, FEW_HOSTS * factor, 1)?;
        for (event, (few, many)) in ["an append", "a signal"].into_iter().zip(few.into_iter().zip(many)) {
            let [whole, added] = [0, 1].map(|at| many[at] / few[at]);
            println!("  {event} costs {whole:.2} times as much, or {added:.2} without what idle guests cost");
        }
    }
    Ok(())
}

/// Home's µs for an append and for a signal, each with and without its idle load.
fn costs(size: &Size, home_cores: usize, hosts: usize, haste: usize) -> Result<[[f64; 2]; 2]> {
    let (lab, guests) = (mixed::lab_with_hosts(size, home_cores, hosts)?, GUESTS_PER_HOST * hosts);
    let idle_cores = || Ok(mixed::cores_used(&lab, || std::thread::sleep(Duration::from_secs_f64(ROUND_SECONDS)))?[0]);
    let print = |event, rate: f64, cores: f64, idle: Result<f64>| {
        let idle = idle?;
        let [whole, added] = [cores, cores - idle].map(|cores| 1e6 * cores / rate);
        println!(
            "  {guests:4} guests, {rate:.0} {event} a second: {whole:.0} us each, {added:.0} beyond {idle:.2} idle cores"
        );
        anyhow::Ok([whole, added])
    };

    let (job, calls) = (mixed::spread(&lab, guests, hosts, true)?, APPENDS * haste * mixed::CALLS_PER_APPEND as usize);
    mixed::play(&lab, &job, calls, ROUND_SECONDS)?;
    let (calls, [cores, _]) = mixed::play(&lab, &job, calls, ROUND_SECONDS)?;
    let append = print("appends", calls / mixed::CALLS_PER_APPEND, cores, idle_cores())?;
    job.close_input();
    job.wait().ok();

    let tickers = Tickers::new(&lab, lab.node(0).run("", &format!("tickers {guests}")));
    mixed::send_apart(&lab, tickers.pids.iter().map(String::as_str), hosts)?;
    tickers.round(guests, SIGNALS * haste)?;
    let round = tickers.round(guests, SIGNALS * haste)?;
    let signal = print("signals", round.handled, round.home_us * round.handled / 1e6, idle_cores())?;
    tickers.finish();
    Ok([append, signal])
}
