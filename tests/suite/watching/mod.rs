//! What a user is shown: `roam top`, `roam why`, `roam trace`, the news of a loss, and the fields of every listing.

mod history;
mod kill;
mod limits;
mod listings;
mod losses;
mod summary;
mod top;
mod trace;
mod unfinished;
mod why;

use std::time::Instant;

use roam_tests::{Node, PATIENCE, wait_for};

const ALICE: u32 = 1001;
const MALLORY: u32 = 1002;

/// A real terminal on a node, with a shell in it.
struct Tmux<'lab> {
    node: Node<'lab>,
    name: String,
}

impl<'lab> Tmux<'lab> {
    fn open(node: Node<'lab>, width: usize, height: usize) -> Self {
        let tmux = Tmux { node, name: format!("{width}x{height}") };
        let (width, height) = (width.to_string(), height.to_string());
        let shell = "env -u NO_COLOR -u ROAM_QUIET LC_ALL=C.UTF-8 PS1='bash> ' bash --norc --noprofile";
        tmux.command(&["new-session", "-d", "-x", &width, "-y", &height, shell]);
        tmux.shows(&["bash>"]);
        tmux
    }

    fn command(&self, words: &[&str]) -> String {
        let tmux = [&["tmux", "-u", "-f", "/dev/null", "-L", &self.name], words].concat();
        self.node.command(&tmux).env("SHELL", "/bin/sh").finish().ok()
    }

    fn enter(&self, line: &str) {
        self.command(&["send-keys", line, "Enter"]);
    }

    /// Waits until the screen has all of these at once, and returns it.
    #[track_caller]
    fn shows(&self, texts: &[&str]) -> String {
        let start = Instant::now();
        let is_right = |screen: &String| texts.iter().all(|text| screen.contains(text));
        let screen = wait_for("the screen", PATIENCE * 2, || {
            Some(self.command(&["capture-pane", "-pJ"])).filter(|screen| is_right(screen) || start.elapsed() > PATIENCE)
        });
        assert!(is_right(&screen), "waited for {texts:?} in:\n{screen}");
        screen
    }

    fn has_colour(&self) -> bool {
        let screen = self.command(&["capture-pane", "-pe"]);
        screen.contains("\x1b[38;") || screen.contains("\x1b[32m")
    }
}
