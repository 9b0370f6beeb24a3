//! Taking a new image of a process from time to time, so that a loss costs little work and its log stays short.
//!
//! An image is the first half of a move, which is then given up. The host writes the frozen body's pages to its disk, sealed
//! with a key that home has drawn, and two other hosts copy them while the process runs on. Only then does the new image take
//! the place of the old one.

use std::sync::Arc;
use std::time::Duration;

use roam_net::random_bytes;
use roam_protocol::Epoch;
use roam_protocol::image::{Image, Limits};
use roam_protocol::listing::EventKind;
use roam_protocol::replay::ImageKey;
use tokio::time::Instant;

use super::Process;
use super::recovering::Start;
use crate::job::Job;
use crate::link::{ImageCopy, StoredPages};
use crate::placement::holders;
use crate::record::{Hold, Mail};

/// An image is due when the log is longer than this, and than the image would be.
const LONG_LOG_BYTES: u64 = 128 << 20;
/// How often it is decided whether one is due, as a part of the period.
const CHECKS_PER_PERIOD: u32 = 100;
/// Threads that race get an image once they have had no effect for this long, so that they can be rewound.
const QUIET: Duration = Duration::from_millis(100);
/// Such images may take this much over time. That is a freeze for 0.2% of it, and 3% of a 1 Gbit/s link.
const EARLY_BYTES_PER_S: f64 = (2 << 20) as f64;
/// A program has most of its effects as it starts, so it may spend the bytes of this much time in advance.
const EARLY_ADVANCE: Duration = Duration::from_secs(120);
/// The freeze itself costs about as much.
const LEAST_IMAGE_BYTES: u64 = 16 << 20;

pub struct Schedule {
    /// Between 0.7 and 0.9 of the setting, so that a job's processes do not all write at once, and there is time to copy.
    period: Duration,
    last_tried: Instant,
    /// Set until the last that was tried has been stored: how soon to try again. It doubles up to the period.
    retry: Option<Duration>,
    next_check: Instant,
    last_checked: Instant,
    /// When its images will have been paid for at `EARLY_BYTES_PER_S`.
    paid_at: Instant,
    /// The last was tried to let go of the log's files, and has not been stored.
    is_relief_tried: bool,
    /// The image whose copies are being made.
    pending: Option<(Epoch, Arc<Image>, Limits)>,
}

impl Schedule {
    pub fn new(setting: Duration) -> Self {
        let (period, now) = (setting.mul_f64(0.7 + 0.2 * f64::from(random_bytes::<1>()[0]) / 255.0), Instant::now());
        Self {
            period,
            last_tried: now,
            retry: None,
            next_check: now + period / CHECKS_PER_PERIOD,
            last_checked: now,
            paid_at: now,
            is_relief_tried: false,
            pending: None,
        }
    }

    /// From one try to the next.
    fn pause(&self) -> Duration {
        self.retry.unwrap_or(self.period)
    }

    fn note_try(&mut self) {
        self.last_tried = Instant::now();
        self.retry = Some(self.retry.map_or(self.period / 20, |retry| self.period.min(2 * retry)));
    }

    fn pay_for(&mut self, bytes: u64) {
        let time = Duration::from_secs_f64(bytes.max(LEAST_IMAGE_BYTES) as f64 / EARLY_BYTES_PER_S);
        self.paid_at = self.paid_at.max(Instant::now()) + time;
    }

    pub fn check_now(&mut self) {
        self.next_check = Instant::now();
    }

    /// The body is lost. Its replay has to reach the end of the log before that can be cut.
    pub fn cancel(&mut self) {
        self.pending = None;
    }
}

impl Start {
    /// When threads that race are due an image.
    fn early_image_at(&self) -> Option<Instant> {
        let Schedule { last_tried, paid_at, .. } = self.schedule;
        // The more images have lately been in vain, the longer a pause is waited for.
        let quiet = QUIET + (paid_at - last_tried).min(EARLY_ADVANCE) / 200;
        Some(self.log.effects().at_risk_since()?.max(last_tried) + quiet).max(paid_at.checked_sub(EARLY_ADVANCE))
    }
}

impl Process {
    pub fn next_image_check(&self) -> Option<Instant> {
        let start @ Start { schedule, .. } = self.recovery.start.as_ref()?;
        let is_free = self.transit.is_none() && !self.record.is_recovering() && schedule.pending.is_none();
        let early_at = start.early_image_at().map(|at| at.max(schedule.last_checked + QUIET / 4));
        is_free.then(|| early_at.map_or(schedule.next_check, |at| at.min(schedule.next_check)))
    }

    pub async fn consider_image(&mut self) -> anyhow::Result<()> {
        self.tell_of_unwritten_logs();
        self.sweep_pinned_files();
        // It could not be rewound to an image in which a call stands.
        let is_safer_as_it_is =
            self.recovery.start.as_ref().is_some_and(|start| start.log.effects().relies_on_origin())
                && !self.visible_waiters().is_empty();
        let (Some(start), Some(body)) = (&mut self.recovery.start, self.record.live()) else { return Ok(()) };
        let (report, period, waited) = (body.report.get(), start.schedule.period, start.schedule.last_tried.elapsed());
        start.schedule.next_check = Instant::now() + period / CHECKS_PER_PERIOD;
        start.schedule.last_checked = Instant::now();
        // A replay skips all waiting, so only computing can be lost.
        let computed = Duration::from_nanos(report.usage.cpu_ns.saturating_sub(start.image.usage.cpu_ns));
        let lacks_a_copy = start.stored.as_ref().is_some_and(|stored| stored.lacks_a_copy());
        let is_urgent =
            start.log.has_gap() || start.log.bytes() >= LONG_LOG_BYTES.max(report.resident_bytes) || lacks_a_copy;
        let needs_relief = start.files.burden.is_some();
        let is_time = computed >= period && waited >= start.schedule.pause() && !is_safer_as_it_is;
        let is_early = start.early_image_at().is_some_and(|at| at <= Instant::now());
        let is_due = needs_relief || is_early || is_time || is_urgent && waited >= period / 20;
        // One that waits for a core or for memory is not getting any further, so it needs an image only in place of a lost one.
        let hold = self.record.hold.get();
        let is_waiting = report.is_paused || hold.is_some();
        let is_replacement = lacks_a_copy && start.schedule.retry.is_none_or(|retry| waited >= retry);
        if !is_due || is_waiting && !is_replacement || hold == Some(Hold::ForMove) {
            return Ok(());
        }
        if std::mem::replace(&mut start.schedule.is_relief_tried, needs_relief) && needs_relief {
            self.recall_if_files_are_a_burden();
            return Ok(());
        }
        start.schedule.note_try();
        is_early.then(|| start.schedule.pay_for(report.resident_bytes));
        if self.reason_to_stay().is_some() { Ok(()) } else { self.begin_image().await }
    }

    /// The user counts on recovery, and can still make room on the disk before a host is lost.
    fn tell_of_unwritten_logs(&self) {
        if let Some(error) = self.job.store.get().and_then(|store| store.take_failure()) {
            let reason =
                format!("a log for --recover could not be written, so a loss is final until the next image: {error}");
            self.job.reports.terminal.warn(&self.job.processes, &format!("is at risk: {reason}."));
            self.job.announce(EventKind::Refused, self.pid, self.record.host(), None, reason);
        }
    }

    /// The body is frozen, and will be thawed next.
    pub fn save_image(&mut self, epoch: Epoch, image: Image) {
        let is_fit = self.recall.is_none() && self.reason_to_stay().is_none();
        if self.recovery.start.as_ref().is_some_and(|start| start.log.effects().has_made_socket()) {
            self.share_channels();
        }
        let origin = self.origin(&image, || self.record.facts.borrow().unshared.clone());
        let (Some(start), Some(body)) = (&mut self.recovery.start, self.record.live()) else { return };
        if !is_fit || !start.log.mark_cut() {
            return;
        }
        start.log.effects().mark_cut(origin);
        if let Some(deputy) = self.role.deputy() {
            start.files.mark_cut(&deputy.copies);
        }
        start.peak_bytes = start.peak_bytes.max(self.record.peak_bytes.take());
        let (job, record, key) = (self.job.clone(), self.record.clone(), ImageKey(random_bytes()));
        let original = ImageCopy::save(&body, epoch, key);
        start.schedule.pending = Some((epoch, Arc::new(image), start.latest_limits));
        tokio::task::spawn_local(async move {
            record.post(Mail::Stored(epoch, store(&job, original, key, record.resident_bytes()).await))
        });
    }

    pub fn on_stored(&mut self, epoch: Epoch, stored: anyhow::Result<StoredPages>) {
        let Some(start) = &mut self.recovery.start else { return };
        let Some((_, image, limits)) = start.schedule.pending.take_if(|(pending, ..)| *pending == epoch) else {
            return;
        };
        let is_cut = stored.is_ok() && start.log.cut();
        start.log.effects().end_cut(is_cut);
        match stored {
            Ok(stored) if is_cut => {
                tracing::debug!(pid = %self.pid, holders = ?stored.nodes(), "a later image is stored");
                let stored = Arc::new(stored);
                *self.record.stored.borrow_mut() = Arc::downgrade(&stored);
                start.files.cut();
                (start.schedule.is_relief_tried, start.schedule.retry, start.peak_bytes) = (false, None, 0);
                (start.image, start.limits, start.snapshot, start.stored) = (image, limits, None, Some(stored));
            }
            Ok(_) => {}
            Err(error) => tracing::info!(pid = %self.pid, "a later image could not be stored: {error:#}"),
        }
    }
}

async fn store(job: &Arc<Job>, mut original: ImageCopy, key: ImageKey, bytes: u64) -> anyhow::Result<StoredPages> {
    let file = original.confirmed(bytes).await?;
    Ok(StoredPages::new(file, key, holders::spread(job, &original, file, original.node(), Vec::new()).await?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_image_that_is_not_stored_is_tried_again_soon_and_then_less_often() {
        let mut schedule = Schedule { period: Duration::from_secs(400), ..Schedule::new(Duration::ZERO) };
        let pauses = [(); 7].map(|()| {
            schedule.note_try();
            schedule.pause().as_secs()
        });
        assert_eq!(pauses, [20, 40, 80, 160, 320, 400, 400]);
    }
}
