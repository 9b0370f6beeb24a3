//! Tables for people.

use std::io::{self, Write};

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

/// Command lines are other users' words, and must not drive this user's terminal.
pub fn printable(text: &str) -> String {
    text.chars().map(|character| if character.is_control() { ' ' } else { character }).collect()
}

pub fn bytes(count: u64) -> String {
    match count {
        ..0x10_0000 => format!("{}K", count >> 10),
        0x10_0000..0x4000_0000 => format!("{}M", count >> 20),
        _ => format!("{:.1}G", count as f64 / f64::from(1 << 30)),
    }
}

pub fn seconds(count: f64) -> String {
    let whole = count as u64;
    match whole {
        ..60 => format!("{count:.2}s"),
        60..3600 => format!("{}m{:02}s", whole / 60, whole % 60),
        _ => format!("{}h{:02}m", whole / 3600, whole / 60 % 60),
    }
}
