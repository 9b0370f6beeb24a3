//! Gives the job a pseudo-terminal of its own in the place of the user's, which it could go on reading after the prompt.
//!
//! The user's terminal still controls the job's processes, so Ctrl-C, Ctrl-Z and a hang-up reach them from the kernel, but
//! they have no way to open it. It also does the editing and the echo, in the modes that the job sets on its own. The relay
//! passes input on only while the job is in the foreground and its first process lives. It filters the output, and takes the
//! job's modes back at its end, so that the job has no say in what the shell reads next.

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use rustix::event::PollFlags;
use rustix::fs::{FlockOperation, Mode, OFlags, fcntl_lock};
use rustix::io::{Errno, ioctl_fionread, read, write};
use rustix::termios::{QueueSelector, Winsize, tcflush, tcgetwinsize, tcsetwinsize};

use super::escapes::{Escapes, Filtered};
use super::foreground::{self, Foreground};
use super::relay::{self, Alarm, Tie, wait};
use super::screen::Screen;
use super::tty::{self, Modes};
use crate::inherit::{send_signal, signal_descriptor, take_signals};
use crate::task::reopen;

/// Nothing tells the relay that the job has begun to read, or has come to the foreground. So it looks.
const LOOK_PERIOD: Duration = Duration::from_millis(200);
/// Nor is it told of a stop, after which the job's modes must be gone before the user types.
const MODES_LOOK_PERIOD: Duration = Duration::from_millis(20);
const BUSY_LOOK_PERIOD: Duration = Duration::from_millis(1);
/// Input is first left to other readers for this long, such as a pager after the job, or a prompt for a password.
const OTHERS_TURN: Duration = Duration::from_millis(10);
/// A terminal holds this much input, and its longest line.
const INPUT_BYTES: usize = 4096;
/// More reads than it takes to empty a full pseudo-terminal.
const MOST_READS: usize = 64;
const FLUSHED_INPUT: u8 = 1;
const SET_MODES: u8 = 64;

/// How the job relates to the user's terminal.
#[derive(Clone, Copy, PartialEq)]
pub enum Seat {
    Controlled,
    /// It controls no session, so there is no foreground.
    Free,
    /// It controls another session, as after `setsid`. What is typed there is not for the job.
    Foreign,
}

pub struct Terminal {
    pub seat: Seat,
    pub path: PathBuf,
    pub master: OwnedFd,
}

struct Relay<'a> {
    outer: OwnedFd,
    master: BorrowedFd<'a>,
    inner: OwnedFd,
    seat: Seat,
    is_stdin: bool,
    is_stdout: bool,
    /// The inner terminal's, when last seen.
    modes: Modes,
    /// The job has set them, and the outer terminal does not have them yet.
    has_new_modes: bool,
    /// Those that the job gave the outer terminal last.
    jobs_modes: Option<Modes>,
    /// Those that it had before.
    users_modes: Modes,
    /// The job's have been taken off, until it is in the foreground again.
    are_modes_suspended: bool,
    /// The outer terminal, which is locked while it has the job's modes. Another relay would take those for the user's.
    modes_lock: Option<OwnedFd>,
    foreground: Foreground,
    readers_seen: Instant,
    escapes: Escapes,
    screen: Screen,
    size: Winsize,
    input_since: Option<Instant>,
    last_passed: Instant,
    /// What was passed on last, while the user can still be taken to mean it for the shell.
    last_input: Vec<u8>,
}

/// `numbers` are the job's descriptors for it.
pub fn relay(terminal: BorrowedFd, numbers: &[i32], ties: &OwnedFd) -> io::Result<Terminal> {
    let flags = OFlags::RDWR | OFlags::NONBLOCK | OFlags::CLOEXEC;
    let (seat, outer) = match tty::is_in_front(terminal) {
        Ok(_) => (Seat::Controlled, rustix::fs::open("/dev/tty", flags, Mode::empty())?),
        Err(_) => match reopen(terminal, flags) {
            Ok(outer) if !controls_a_session(tty::device(terminal)?) => (Seat::Free, outer.into()),
            Ok(outer) => (Seat::Foreign, outer.into()),
            Err(_) => (Seat::Foreign, terminal.try_clone_to_owned()?),
        },
    };
    let (master, number) = tty::open_master()?;
    let (inner, modes, size) = (tty::open_slave(&master, flags)?, Modes::of(&outer)?, tcgetwinsize(&outer)?);
    tcsetwinsize(&inner, size)?;
    let (foreground, modes_lock) = (Foreground::new()?, tty::open_device(&outer).ok());
    // A shell does better without job control than with one that is refused.
    if seat == Seat::Controlled && !foreground.is_shared() {
        relay::announce(ties, inner.as_fd())?;
    }
    let mut needed = vec![outer.as_raw_fd(), master.as_raw_fd(), inner.as_raw_fd(), foreground.descriptor()];
    needed.extend(modes_lock.iter().map(AsRawFd::as_raw_fd));
    let mut relay = Relay {
        outer,
        master: master.as_fd(),
        inner,
        seat,
        is_stdin: numbers.contains(&0),
        is_stdout: numbers.contains(&1),
        modes,
        has_new_modes: false,
        jobs_modes: None,
        users_modes: modes,
        are_modes_suspended: false,
        modes_lock,
        foreground,
        readers_seen: Instant::now(),
        escapes: Escapes::new(modes.is_utf8(), &std::env::var("TERM").unwrap_or_default()),
        screen: Screen::default(),
        size,
        input_since: None,
        last_passed: Instant::now(),
        last_input: Vec::new(),
    };
    relay.set_inner_modes(modes)?;
    // A killed relay would leave the job with an end of file that nobody has typed, or without its last output.
    let (is_needed, first) = (relay.is_stdin || relay.is_stdout, std::process::id() as i32);
    relay::start(ties, &needed, |tie| {
        let _alarm = is_needed.then(|| Alarm::set(first, master.as_fd())).transpose()?;
        relay.run(tie)
    })?;
    Ok(Terminal { seat, path: format!("/dev/pts/{number}").into(), master })
}

fn controls_a_session(device: u32) -> bool {
    foreground::processes().any(|(_, stat)| stat.field(7) == u64::from(device))
}

impl Relay<'_> {
    /// When it ends, as it does with the outer terminal, the inner one hangs up.
    fn run(mut self, tie: Tie) -> io::Result<()> {
        let served = self.serve(&tie);
        // Also after an error, which the job may have caused.
        let given_back = self.give_back();
        served.and(given_back)?;
        self.finish(tie)
    }

    /// Until the first process has ended.
    fn serve(&mut self, tie: &Tie) -> io::Result<()> {
        let resizes = signal_descriptor(&[libc::SIGWINCH])?;
        // The keys that send these throw away what was typed ahead. And during a stop the shell has read later lines.
        let cancels = signal_descriptor(&[libc::SIGINT, libc::SIGQUIT, libc::SIGTSTP, libc::SIGCONT])?;
        let mut is_asked = self.seat == Seat::Controlled;
        loop {
            let is_awaited = self.is_in_front() && self.input_since.is_none();
            let outer = (self.outer.as_fd(), if is_awaited { PollFlags::IN } else { PollFlags::HUP });
            let [master, resized, cancelled, first] =
                [self.master, resizes.as_fd(), cancels.as_fd(), tie.first.as_fd()].map(|it| (it, PollFlags::IN));
            let keeper = if is_asked { (tie.line.as_fd(), PollFlags::IN) } else { first };
            let period = match self.input_since {
                Some(_) => self.last_passed.elapsed().clamp(BUSY_LOOK_PERIOD, OTHERS_TURN),
                None if self.jobs_modes.is_some_and(|it| it != self.users_modes) || self.escapes.has_given_modes() => {
                    MODES_LOOK_PERIOD
                }
                None => LOOK_PERIOD,
            };
            let events = wait([outer, master, resized, cancelled, first, keeper], Some(period))?;
            if events[0].contains(PollFlags::HUP) {
                return Err(Errno::IO.into());
            }
            let _ = read(&resizes, &mut [0; 256]);
            self.foreground.follow(self.outer.as_fd());
            let has_ended = !events[4].is_empty();
            self.pass_size()?;
            for _ in 0..if has_ended { MOST_READS } else { 1 } {
                self.pass_output()?;
            }
            self.pass_modes()?;
            self.heed_cancels(&cancels)?;
            if has_ended {
                return if self.is_in_front() && self.modes.has_lines() { self.return_unread() } else { Ok(()) };
            } else if events.iter().all(PollFlags::is_empty) {
                self.restore_extproc()?;
            } else if is_asked {
                tie.answer(&mut self.foreground, self.outer.as_fd());
                is_asked = !events[5].contains(PollFlags::HUP);
            }
            self.pass_input()?;
        }
    }

    fn heed_cancels(&mut self, cancels: &OwnedFd) -> io::Result<()> {
        let signals = take_signals(cancels);
        if !signals.is_empty() {
            self.last_input.clear();
        }
        if signals.iter().any(|it| it.from_kernel && it.signal != libc::SIGCONT) && self.modes.flushes() {
            self.screen.close_sequence(&self.outer)?;
            if ioctl_fionread(&self.inner)? > 0 {
                tcflush(&self.inner, QueueSelector::IFlush)?;
                // The word of that is not the job's.
                self.copy_output()?;
            }
        }
        Ok(())
    }

    fn give_back(&mut self) -> io::Result<()> {
        self.undo_modes()?;
        self.foreground.give_back(self.outer.as_fd());
        self.screen.show(&self.outer, &self.escapes.filter(&[], self.size, false).text)
    }

    /// Undoes the job's modes, unless another program has set its own since. Returns whether it did.
    fn undo_modes(&mut self) -> io::Result<bool> {
        let outer = Modes::of(&self.outer)?;
        let are_jobs = self.jobs_modes.take() == Some(outer);
        if are_jobs && outer != self.users_modes {
            self.users_modes.set(&self.outer, false)?;
        }
        self.lock_modes(FlockOperation::NonBlockingUnlock);
        Ok(are_jobs)
    }

    /// Returns false if another relay has the lock.
    fn lock_modes(&self, operation: FlockOperation) -> bool {
        self.modes_lock.as_ref().is_none_or(|lock| fcntl_lock(lock, operation) != Err(Errno::AGAIN))
    }

    /// Processes that outlive the first can still write, and read an end of file.
    fn finish(self, tie: Tie) -> io::Result<()> {
        let Self { outer, master, inner, mut escapes, mut screen, .. } = self;
        drop((tie, inner));
        while wait([(master, PollFlags::IN), (outer.as_fd(), PollFlags::HUP)], Some(LOOK_PERIOD))?[1].is_empty() {
            // This fails once nobody has the inner terminal open.
            copy_output(master, &outer, &mut escapes, &mut screen, false)?;
            if tty::has_reader(tty::open_slave(master, OFlags::RDONLY | OFlags::NONBLOCK)?) {
                write(master, &[Modes::of(master)?.end_of_file()])?;
            }
        }
        Ok(())
    }

    /// Only a whole line goes back, and only in the user's modes. In its own, the job could split the line or change its bytes.
    fn return_unread(&mut self) -> io::Result<()> {
        let unread = ioctl_fionread(&self.inner)? as usize;
        if unread == 0 {
            return Ok(());
        }
        let is_untouched = unread == self.last_input.len() && (self.jobs_modes.is_none() || self.undo_modes()?);
        let is_back = is_untouched && tty::put_back(self.outer.as_fd(), &self.last_input).is_ok();
        // The line is for one reader, and the shell must not run the rest of what was typed ahead without it.
        Ok(tcflush(if is_back { &self.inner } else { &self.outer }, QueueSelector::IFlush)?)
    }

    fn is_in_front(&self) -> bool {
        self.seat == Seat::Free || self.seat == Seat::Controlled && tty::is_in_front(&self.outer).unwrap_or(false)
    }

    /// As the kernel does to a job that uses its terminal from the background.
    fn stop_job(&self, signal: i32) {
        if tty::is_in_front(&self.outer).is_ok_and(|is_in_front| !is_in_front) {
            send_signal(0, signal);
        }
    }

    fn pass_size(&mut self) -> io::Result<()> {
        let size = tcgetwinsize(&self.outer)?;
        if std::mem::replace(&mut self.size, size) != size {
            tcsetwinsize(self.master, size)?;
            // The kernel's own signal may have come before the size did.
            if self.seat == Seat::Controlled && self.is_in_front() {
                send_signal(0, libc::SIGWINCH);
            }
        }
        Ok(())
    }

    fn copy_output(&mut self) -> io::Result<u8> {
        let is_in_front = self.is_in_front();
        let (flags, has_answered) =
            copy_output(self.master, &self.outer, &mut self.escapes, &mut self.screen, is_in_front)?;
        if has_answered {
            // An unread answer could pass for that line.
            self.last_input.clear();
        }
        Ok(flags)
    }

    fn pass_output(&mut self) -> io::Result<()> {
        let flags = self.copy_output()?;
        if flags & FLUSHED_INPUT != 0 && self.is_in_front() {
            tcflush(&self.outer, QueueSelector::IFlush)?;
        }
        self.has_new_modes |= flags & SET_MODES != 0;
        // Before a prompt that follows them can be answered.
        if self.has_new_modes { self.pass_modes() } else { Ok(()) }
    }

    /// What the job sets goes out, and what others set comes in.
    fn pass_modes(&mut self) -> io::Result<()> {
        let is_in_front = self.is_in_front();
        if is_in_front {
            self.has_new_modes |= std::mem::take(&mut self.are_modes_suspended);
        } else if self.jobs_modes.is_some() {
            // Some shells, such as dash, do not restore their own when a job stops.
            self.are_modes_suspended = self.undo_modes()?;
        }
        let (outer, inner) = (Modes::of(&self.outer)?, Modes::of(&self.inner)?);
        self.has_new_modes |= std::mem::replace(&mut self.modes, inner) != inner;
        if inner == outer {
            self.has_new_modes = false;
        } else if !is_in_front {
            self.has_new_modes.then(|| self.stop_job(libc::SIGTTOU));
        } else if self.has_new_modes {
            self.give_modes(inner)?;
        } else {
            // The line would be edited anew in these, which may be another confined job's.
            self.last_input.clear();
            self.set_inner_modes(outer)?;
        }
        Ok(())
    }

    /// They wait while the terminal has those of another confined job.
    fn give_modes(&mut self, modes: Modes) -> io::Result<()> {
        if !self.lock_modes(FlockOperation::NonBlockingLockExclusive) {
            return Ok(());
        }
        let outer = Modes::of(&self.outer)?;
        if self.jobs_modes != Some(outer) {
            self.users_modes = outer;
        }
        modes.set(&self.outer, false)?;
        (self.jobs_modes, self.has_new_modes) = (Some(modes), false);
        if modes == self.users_modes {
            self.lock_modes(FlockOperation::NonBlockingUnlock);
        }
        Ok(())
    }

    fn set_inner_modes(&mut self, modes: Modes) -> io::Result<()> {
        modes.set(&self.inner, true)?;
        self.modes = modes;
        // The word that they were set comes before any output, and is not the job's.
        self.copy_output().map(drop)
    }

    /// `stty sane` clears it. That is not undone at once, since `stty` checks its work.
    fn restore_extproc(&mut self) -> io::Result<()> {
        if tty::has_extproc(&self.inner)? { Ok(()) } else { self.set_inner_modes(self.modes) }
    }

    fn pass_input(&mut self) -> io::Result<()> {
        let is_reading = tty::has_reader(&self.inner);
        if !self.is_in_front() {
            self.input_since = None;
            is_reading.then(|| self.stop_job(libc::SIGTTIN));
            return Ok(());
        }
        let [outer, inner] = [&self.outer, &self.inner].map(|it| (it.as_fd(), PollFlags::IN));
        let [typed, unread] = wait([outer, inner], Some(Duration::ZERO))?.map(|events| !events.is_empty());
        if is_reading && (typed && self.input_since.is_none() || self.readers_seen.elapsed() >= LOOK_PERIOD) {
            self.foreground.stop_other_readers(self.inner.as_fd());
            self.readers_seen = Instant::now();
        }
        self.input_since = typed.then(|| self.input_since.unwrap_or_else(Instant::now));
        // A job that waits in `poll` cannot be seen to. Modes that others have set for single keys are a pager's.
        let may_poll =
            self.jobs_modes == Some(self.modes) || self.is_stdin && (self.modes.has_lines() || self.is_stdout);
        let is_turn =
            self.input_since.is_some_and(|since| since.elapsed() >= OTHERS_TURN) && !tty::has_reader(&self.outer);
        // One line at a time, since the inner terminal does not keep them apart.
        if !is_turn || unread || !(is_reading || may_poll) {
            return Ok(());
        }
        self.restore_extproc()?;
        self.last_passed = Instant::now();
        let mut input = [0; INPUT_BYTES];
        match read(&self.outer, &mut input) {
            Ok(0) if self.modes.has_lines() => self.last_input = vec![self.modes.end_of_file()],
            Ok(count) => self.last_input = input[..count].to_vec(),
            // Another reader was quicker, or the shell has just taken the terminal back.
            Err(Errno::AGAIN | Errno::IO) => return Ok(()),
            Err(error) => return Err(error.into()),
        }
        write(self.master, &self.last_input)?;
        if self.jobs_modes.is_some_and(|modes| !modes.edits_like(self.users_modes)) {
            self.last_input.clear();
        }
        Ok(())
    }
}

/// Returns the flags that came with the output, and whether the job has been given an answer.
fn copy_output(
    master: BorrowedFd,
    outer: &OwnedFd,
    escapes: &mut Escapes,
    screen: &mut Screen,
    is_in_front: bool,
) -> io::Result<(u8, bool)> {
    let (flags, output) = tty::read_master(master)?;
    // Even with no output, the emulator's modes follow the job to and from the foreground.
    let Filtered { text, answers } = escapes.filter(&output, tcgetwinsize(outer)?, is_in_front);
    screen.show(outer, &text)?;
    // A job that asks and never reads loses them.
    Ok((flags, !answers.is_empty() && write(master, &answers).is_ok()))
}
