//! Tables for people, and the words and numbers in them.

use std::io::{self, Write};

use jiff::Timestamp;
use jiff::civil::DateTime;
use jiff::tz::TimeZone;
use roam_protocol::listing::{JobRow, printable, seconds};
use serde::Serialize;

/// Prints rows under their headings. The column of a heading that starts with `>` is aligned to the right.
pub fn print<const N: usize>(
    out: &mut impl Write,
    headings: [&str; N],
    rows: impl Iterator<Item = [String; N]>,
) -> io::Result<()> {
    let titles = headings.map(|heading| heading.trim_start_matches('>').to_owned());
    let rows: Vec<[String; N]> = std::iter::once(titles).chain(rows).collect();
    let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0);
    let widths: [usize; N] = std::array::from_fn(width);
    for row in &rows {
        let cell = |column: usize| {
            // Not by a format's width, which a long command line would overflow.
            let (text, padding) = (printable(&row[column]), " ".repeat(widths[column] - row[column].chars().count()));
            if headings[column].starts_with('>') { format!("{padding}{text}") } else { format!("{text}{padding}") }
        };
        writeln!(out, "{}", (0..N).map(cell).collect::<Vec<_>>().join("  ").trim_end())?;
    }
    Ok(())
}

pub fn bytes(count: u64) -> String {
    match count {
        ..0x10_0000 => format!("{}K", count >> 10),
        0x10_0000..0x4000_0000 => format!("{}M", count >> 20),
        _ => format!("{:.1}G", count as f64 / f64::from(1 << 30)),
    }
}

/// As `seconds`, but without fractions of a second.
pub fn duration(count: f64) -> String {
    if count < 60.0 { format!("{}s", count as u64) } else { seconds(count) }
}

/// An estimate, and so no more exact than it deserves.
pub fn time_left(job: &JobRow) -> String {
    match job.progress.seconds_left {
        _ if !job.running => "ended".to_owned(),
        None => "?".to_owned(),
        Some(left @ ..99.0) => format!("~{:.0}s", left.ceil()),
        Some(left @ ..5970.0) => format!("~{:.0}m", left / 60.0),
        Some(left) => format!("~{:.1$}h", left / 3600.0, usize::from(left < 36_000.0)),
    }
}

pub fn local_time(unix_seconds: f64, zone: &TimeZone) -> DateTime {
    zone.to_datetime(Timestamp::from_millisecond((unix_seconds * 1000.0) as i64).unwrap_or_default())
}

/// A state or kind, spelt as in JSON.
pub fn word(value: &impl Serialize) -> String {
    serde_json::to_string(value).unwrap_or_default().trim_matches('"').to_owned()
}
