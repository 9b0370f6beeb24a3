//! Colours and symbols. Colour only ever repeats what a symbol or a word says.

use std::borrow::Cow;
use std::env;

use ratatui::style::{Color, Style};
use ratatui::text::Span;

#[derive(Clone, Copy)]
pub struct Look {
    pub colour: bool,
    pub unicode: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tone {
    Plain,
    Heading,
    Faint,
    Yours,
    Others,
    Notice,
    Alarm,
}

/// Each symbol, and what stands for it outside a UTF-8 locale.
const SYMBOLS: [(char, char); 9] =
    [('▂', '1'), ('▄', '2'), ('▆', '3'), ('█', '#'), ('▒', '+'), ('░', '-'), ('·', '.'), ('→', '>'), ('…', '~')];

impl Look {
    pub fn of_environment() -> Look {
        let set = |name: &str| env::var(name).ok().filter(|value| !value.is_empty());
        let locale = ["LC_ALL", "LC_CTYPE", "LANG"].into_iter().find_map(set).unwrap_or_default();
        Look { colour: set("NO_COLOR").is_none(), unicode: locale.to_lowercase().replace('-', "").contains("utf8") }
    }

    pub fn span(self, tone: Tone, text: impl Into<Cow<'static, str>>) -> Span<'static> {
        let plain = |symbol: char| SYMBOLS.iter().find(|(fancy, _)| *fancy == symbol).map_or(symbol, |pair| pair.1);
        let text = if self.unicode { text.into() } else { text.into().chars().map(plain).collect() };
        let style = match tone {
            Tone::Heading => Style::new().bold(),
            _ if !self.colour => Style::new(),
            Tone::Plain => Style::new(),
            Tone::Faint => Style::new().fg(Color::DarkGray),
            Tone::Yours => Style::new().fg(Color::Green),
            Tone::Others => Style::new().fg(Color::Blue),
            Tone::Notice => Style::new().fg(Color::Yellow),
            Tone::Alarm => Style::new().fg(Color::Red).bold(),
        };
        Span::styled(text, style)
    }

    /// A bar of `width` cells, divided among its parts by their sizes. No part that exists is left out.
    pub fn bar<const N: usize>(self, width: usize, parts: [(f64, Tone, &str); N]) -> [Span<'static>; N] {
        let whole = parts.iter().map(|part| part.0).sum::<f64>().max(f64::MIN_POSITIVE);
        let mut cells =
            parts.map(|(size, ..)| (size / whole * width as f64).round().max(size.ceil().min(1.0)) as usize);
        let (taken, largest) = (cells.iter().sum::<usize>(), (0..N).max_by_key(|&part| cells[part]).unwrap_or(0));
        cells[largest] = (cells[largest] + width).saturating_sub(taken);
        std::array::from_fn(|part| self.span(parts[part].1, parts[part].2.repeat(cells[part])))
    }
}

/// `text`, cut to `width` characters if it is longer.
pub fn fit(text: &str, width: usize) -> String {
    let text = roam_protocol::listing::printable(text);
    if text.chars().count() <= width {
        text
    } else {
        text.chars().take(width.saturating_sub(1)).chain(['…']).collect()
    }
}
