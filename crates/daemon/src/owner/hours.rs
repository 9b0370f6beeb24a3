//! The times of the week at which a node takes guests, by its own clock and time zone.

use std::str::FromStr;

use jiff::civil::DateTime;
use serde::Deserialize;

const DAYS: [&str; 7] = ["mon", "tue", "wed", "thu", "fri", "sat", "sun"];
const DAY_MINUTES: u32 = 24 * 60;

/// Written like `mon-fri 19:00-07:00`, `sat-sun` or `12:00-13:00`. One that passes midnight belongs to its first day.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(try_from = "String")]
pub struct Period {
    first_day: u32,
    days: u32,
    first_minute: u32,
    minutes: u32,
}

pub fn include(periods: &[Period], time: DateTime) -> bool {
    let day = time.weekday().to_monday_zero_offset() as u32;
    let minute = day * DAY_MINUTES + time.hour() as u32 * 60 + time.minute() as u32;
    periods.iter().any(|period| {
        let begin = period.first_day * DAY_MINUTES + period.first_minute;
        let since = (minute + 7 * DAY_MINUTES - begin) % (7 * DAY_MINUTES);
        since / DAY_MINUTES < period.days && since % DAY_MINUTES < period.minutes
    })
}

impl FromStr for Period {
    type Err = String;

    fn from_str(text: &str) -> Result<Period, String> {
        parse(&text.to_lowercase())
            .ok_or_else(|| format!("'{text}' is not a period like 'mon-fri 19:00-07:00', 'sat-sun' or '12:00-13:00'"))
    }
}

impl TryFrom<String> for Period {
    type Error = String;

    fn try_from(text: String) -> Result<Period, String> {
        text.parse()
    }
}

fn parse(text: &str) -> Option<Period> {
    let (days, times) = match text.split_whitespace().collect::<Vec<_>>()[..] {
        [days, times] => (days, times),
        [times] if times.contains(':') => ("mon-sun", times),
        [days] => (days, "0:00-24:00"),
        _ => return None,
    };
    let day = |name| DAYS.iter().position(|day| *day == name).map(|index| index as u32);
    let minute = |time: &str| {
        let (hour, minute) = time.split_once(':')?;
        let (hour, minute) = (u32::from(hour.parse::<u8>().ok()?), u32::from(minute.parse::<u8>().ok()?));
        Some(hour * 60 + minute).filter(|all| minute < 60 && *all <= DAY_MINUTES)
    };
    let ((first_day, last_day), (begin, end)) = (days.split_once('-').unwrap_or((days, days)), times.split_once('-')?);
    let (first_day, last_day, begin, end) = (day(first_day)?, day(last_day)?, minute(begin)?, minute(end)?);
    (begin != end && begin < DAY_MINUTES).then(|| Period {
        first_day,
        days: (last_day + 7 - first_day) % 7 + 1,
        first_minute: begin,
        minutes: (end + DAY_MINUTES - begin - 1) % DAY_MINUTES + 1,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first of January 2024 was a Monday.
    fn is_open(period: &str, day: i8, hour: i8, minute: i8) -> bool {
        include(&[period.parse().unwrap()], jiff::civil::date(2024, 1, day).at(hour, minute, 0, 0))
    }

    #[test]
    fn a_night_belongs_to_its_evening() {
        let nights = "Mon-Fri 19:00-07:00";
        assert!(is_open(nights, 1, 19, 0) && is_open(nights, 2, 6, 59) && is_open(nights, 6, 6, 59));
        assert!(!is_open(nights, 1, 6, 0) && !is_open(nights, 1, 18, 59) && !is_open(nights, 2, 7, 0));
        assert!(!is_open(nights, 6, 19, 0) && is_open("sun 22:00-02:00", 1, 1, 0));
    }

    #[test]
    fn days_or_times_may_be_left_out() {
        assert!(is_open("sat-mon", 7, 0, 0) && is_open("sat-mon", 1, 23, 59) && !is_open("sat-mon", 2, 0, 0));
        assert!((1..=7).all(|day| is_open("23:00-1:00", day, 0, 30) && !is_open("23:00-1:00", day, 1, 0)));
    }

    #[test]
    fn nonsense_is_refused() {
        for text in ["", "monday", "7-19", "19:00", "25:00-07:00", "7:60-9:00", "9:00-9:00", "mon 1:00-2:00 tue"] {
            assert!(text.parse::<Period>().is_err(), "{text}");
        }
    }
}
