//! Three busy processes on a home with two cores, whose kernel never helps the last of them by itself.

use std::time::Duration;

use roam_protocol::Pid;
use roam_protocol::placement::Grant;
use roam_sched::job::{Mode, Order, Sample, Scheduler};

const STEP: Duration = Duration::from_millis(10);
const PLENTY_BYTES: u64 = 1 << 40;

#[test]
fn the_process_that_shares_a_core_with_one_far_behind_is_paused_too_and_goes_on_first() {
    let mut scheduler = Scheduler::new(Duration::ZERO, Pid(0), Mode::Automatic, 2, PLENTY_BYTES);
    (1..3).for_each(|pid| scheduler.exec(Duration::ZERO, Pid(pid), None, "program", Duration::ZERO));
    let mut pauses = Vec::new();
    for now in (1..200).map(|step| STEP * step) {
        for (pid, head_start, rate) in [(0, 1, 1.0), (1, 1, 0.5), (2, 0, 0.5)] {
            let cpu = Duration::from_secs(head_start) + now.mul_f32(rate);
            scheduler.sampled(Pid(pid), Sample { at: now, cpu, runnable: 1, ..Sample::default() });
        }
        for order in scheduler.poll(now) {
            match order {
                Order::Claim(place, claim) => {
                    let (cores, bytes, most_bytes) = (claim.cores.min(2), PLENTY_BYTES, PLENTY_BYTES);
                    scheduler.answered(now, place, Some(Grant { cores, bytes, most_bytes, ..Grant::default() }));
                }
                Order::Hold(_) | Order::Release(_) => pauses.push(order),
                _ => {}
            }
        }
    }
    let turn = [Order::Hold(Pid(0)), Order::Hold(Pid(1)), Order::Release(Pid(1)), Order::Release(Pid(0))];
    assert!(pauses.windows(turn.len()).any(|orders| orders == turn), "{pauses:?}");
}
