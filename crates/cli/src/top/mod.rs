//! `roam top`: the cluster and one's jobs, live. This file has the terminal; the others turn an overview into lines.

mod jobs;
mod look;
mod map;
mod screen;
#[cfg(test)]
mod tests;

use std::io::{self, IsTerminal, Write};
use std::sync::mpsc::{self, Sender};
use std::thread;
use std::time::Duration;

use anyhow::{Result, bail};
use ratatui::DefaultTerminal;
use ratatui::crossterm::event::{self, Event, KeyCode, KeyModifiers};
use ratatui::text::Text;
use roam_protocol::listing::Overview;
use roam_protocol::local::{Reply, Request};
use rustix::process::{Signal, getpid, kill_process};

use self::look::Look;
use self::screen::Screen;
use crate::client::Client;

const PERIOD: Duration = Duration::from_secs(1);
/// The screen that a pipe gets.
const PIPE_SIZE: (usize, usize) = (120, 50);

#[derive(clap::Args)]
pub struct Top {
    /// Show every user's jobs, as is done for root
    #[arg(long, short)]
    all: bool,
    /// Print one screen as plain text, as is done for a pipe
    #[arg(long)]
    once: bool,
    /// Print one screen's facts as JSON, for programs
    #[arg(long)]
    json: bool,
}

enum News {
    Overview(Result<Overview>),
    Terminal(io::Result<Event>),
}

impl Top {
    pub fn show(self) -> Result<()> {
        let everyone = self.all || rustix::process::geteuid().is_root();
        let mut screen =
            Screen { overview: ask(everyone, true)?, everyone, look: Look::of_environment(), trouble: None };
        let mut out = io::stdout();
        if self.json {
            return Ok(writeln!(out, "{}", serde_json::to_string(&screen.overview)?)?);
        }
        if self.once || !out.is_terminal() || std::env::var("TERM").is_ok_and(|kind| kind == "dumb") {
            let (width, height) = PIPE_SIZE;
            return screen
                .lines(width, height)
                .iter()
                .try_for_each(|line| Ok(writeln!(out, "{}", line.to_string().trim_end())?));
        }
        let (sender, news) = mpsc::channel();
        let mut terminal = ratatui::try_init()?;
        listen(sender, everyone);
        let outcome = follow(&mut terminal, &mut screen, news.into_iter());
        ratatui::restore();
        outcome
    }
}

/// Keys and the daemon have a thread each, so that a slow answer never delays `q`.
fn listen(sender: Sender<News>, everyone: bool) {
    let keys = sender.clone();
    thread::spawn(move || while keys.send(News::Terminal(event::read())).is_ok() {});
    thread::spawn(move || {
        thread::sleep(PERIOD);
        while sender.send(News::Overview(ask(everyone, false))).is_ok() {
            thread::sleep(PERIOD);
        }
    });
}

fn follow(terminal: &mut DefaultTerminal, screen: &mut Screen, mut news: impl Iterator<Item = News>) -> Result<()> {
    loop {
        terminal.draw(|frame| {
            let (width, height) = (frame.area().width.into(), frame.area().height.into());
            frame.render_widget(Text::from(screen.lines(width, height)), frame.area());
        })?;
        match news.next() {
            Some(News::Overview(Ok(overview))) => (screen.overview, screen.trouble) = (overview, None),
            Some(News::Overview(Err(error))) => screen.trouble = Some(format!("{error:#}")),
            Some(News::Terminal(event)) => match event?.as_key_press_event().map(|key| (key.code, key.modifiers)) {
                Some((KeyCode::Char('q') | KeyCode::Esc, _) | (KeyCode::Char('c'), KeyModifiers::CONTROL)) => {
                    return Ok(());
                }
                Some((KeyCode::Char('z'), KeyModifiers::CONTROL)) => {
                    terminal.show_cursor()?;
                    ratatui::restore();
                    kill_process(getpid(), Signal::TSTP)?;
                    *terminal = ratatui::try_init()?;
                }
                _ => {}
            },
            None => return Ok(()),
        }
    }
}

fn ask(everyone: bool, first: bool) -> Result<Overview> {
    let Reply::Overview(overview) = Client::ask(Request::Overview { everyone, first })?.reply()? else {
        bail!("the daemon answered out of turn")
    };
    Ok(overview)
}
