//! Log lines as journald likes them: a priority in front, no time, and the fields as `key=value`.

use std::fmt;
use std::os::fd::AsFd;

use tracing::{Event, Level, Subscriber};
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::{FmtContext, FormatEvent, FormatFields};
use tracing_subscriber::registry::LookupSpan;

/// systemd names the stream that it gave, since a child's may be another.
pub fn takes_stderr() -> bool {
    let own = rustix::fs::fstat(std::io::stderr().as_fd()).map(|stream| format!("{}:{}", stream.st_dev, stream.st_ino));
    own.is_ok_and(|own| std::env::var("JOURNAL_STREAM") == Ok(own))
}

/// Has the fields that end each line of this process. All of a daemon's children share its stream, and so its PID.
pub struct Format(pub String);

impl<S, N> FormatEvent<S, N> for Format
where
    S: Subscriber + for<'a> LookupSpan<'a>,
    N: for<'a> FormatFields<'a> + 'static,
{
    fn format_event(&self, context: &FmtContext<S, N>, mut line: Writer, event: &Event) -> fmt::Result {
        let priority = match *event.metadata().level() {
            Level::ERROR => 3,
            Level::WARN => 4,
            Level::INFO => 6,
            _ => 7,
        };
        let mut text = String::new();
        context.format_fields(Writer::new(&mut text), event)?;
        // Words from a job or a peer must not begin a line of their own.
        writeln!(line, "<{priority}>{} {}", text.replace('\n', " "), self.0)
    }
}
