//! Making a parked thread run system calls of the tracer's choice, many for the price of one stop.

use std::io;

use roam_abi::cpu::{Registers, bytes_of};
use roam_abi::errno::ERESTARTNOINTR;
use roam_abi::filter::Instruction;
use roam_abi::table;
use roam_os::tracee::{Status, Tracee};
use roam_stub::code;
use roam_stub::layout::{SCRIPT, SCRIPT_CALLS, SCRIPT_DATA};

#[derive(Default)]
pub struct Script {
    calls: Vec<[u64; 8]>,
    may_fail: Vec<bool>,
    data: Vec<u64>,
    first_mask: Option<u64>,
}

/// Stands for the result of one call.
#[derive(Clone, Copy)]
pub struct Asked(usize);

pub struct Results {
    results: Vec<i64>,
    data: Vec<u64>,
    /// The last thread or process that the script made, by its ID as the tracer sees it.
    pub born: Option<i32>,
    /// The number and the result of the first call that should not have failed.
    failure: Option<(u64, i64)>,
}

impl Script {
    /// Adds a call whose failure fails the script, though not before the rest has run.
    pub fn call(&mut self, nr: i64, args: &[u64]) -> Asked {
        let asked = self.attempt(nr, args);
        self.may_fail[asked.0] = false;
        asked
    }

    pub fn attempt(&mut self, nr: i64, args: &[u64]) -> Asked {
        let mut call = [nr as u64, 0, 0, 0, 0, 0, 0, 0];
        call[1..=args.len()].copy_from_slice(args);
        self.calls.push(call);
        self.may_fail.push(true);
        Asked(self.calls.len() - 1)
    }

    /// Has the first call made under this mask, and not with all signals blocked. If a signal or a job-control stop keeps
    /// it from beginning, its result is `-ERESTARTNOINTR`, and the signal is still pending.
    pub fn expose_first_call(&mut self, mask: u64) {
        self.first_mask = Some(mask);
    }

    /// Returns the address at which the thread will find these words.
    pub fn data(&mut self, words: &[u64]) -> u64 {
        let address = SCRIPT_DATA + 8 * self.data.len() as u64;
        self.data.extend(words);
        address
    }

    pub fn text(&mut self, text: &str) -> u64 {
        self.data(&roam_abi::cpu::words_of(&[text.as_bytes(), &[0; 8]].concat()).collect::<Vec<_>>())
    }

    pub fn room(&mut self, words: usize) -> u64 {
        self.data(&vec![0; words])
    }

    /// Puts a further seccomp filter on every thread of the process.
    pub fn wear(&mut self, filter: &[Instruction]) -> Asked {
        let words: Vec<_> = filter.iter().map(Instruction::word).collect();
        let program = [words.len() as u64, self.data(&words)];
        let (flags, program) =
            (libc::SECCOMP_FILTER_FLAG_TSYNC | libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW, self.data(&program));
        self.call(libc::SYS_seccomp, &[libc::SECCOMP_SET_MODE_FILTER.into(), flags, program])
    }

    /// Leaves the thread parked, with the registers and mask that it had.
    pub async fn run(self, thread: &Tracee) -> io::Result<Results> {
        let results = self.run_unchecked(thread).await?;
        results.check().map(|()| results)
    }

    /// For a caller that has to know what the other calls have done, even if one has failed.
    pub async fn run_unchecked(mut self, thread: &Tracee) -> io::Result<Results> {
        let mut done = Results { results: Vec::new(), data: Vec::new(), born: None, failure: None };
        if !self.data.is_empty() {
            thread.write_words(SCRIPT_DATA, &self.data)?;
        }
        for calls in self.calls.chunks(SCRIPT_CALLS) {
            let bytes = bytes_of(calls.as_flattened());
            thread.write(SCRIPT.start, &bytes)?;
            borrow(thread, async |own| {
                let (rbx, r12, rsp) = (SCRIPT.start, calls.len() as u64, SCRIPT.end);
                thread.set_registers(Registers { rbx, r12, rsp, ..own.at(code::script()) })?;
                if let Some(mask) = self.first_mask.take() {
                    run_call_under(thread, mask, &mut done.born).await?;
                }
                run_to_halt(thread, &mut done.born).await
            })
            .await?;
            let bytes = thread.read(SCRIPT.start, bytes.len())?;
            done.results.extend(roam_abi::cpu::words_of(&bytes).skip(7).step_by(8).map(|result| result as i64));
        }
        if !self.data.is_empty() {
            done.data = roam_abi::cpu::words_of(&thread.read(SCRIPT_DATA, 8 * self.data.len())?).collect();
        }
        let outcomes = self.calls.iter().map(|call| call[0]).zip(done.results.iter().copied());
        done.failure = outcomes.zip(self.may_fail).find(|((_, result), may)| !may && is_error(*result)).map(|it| it.0);
        Ok(done)
    }

    /// Runs one call, and returns its result even if that is an error.
    pub async fn one(thread: &Tracee, nr: i64, args: &[u64]) -> io::Result<i64> {
        let mut script = Self::default();
        let asked = script.attempt(nr, args);
        Ok(script.run(thread).await?.result(asked))
    }
}

impl Results {
    pub fn check(&self) -> io::Result<()> {
        self.failure.map_or(Ok(()), |(nr, result)| checked(nr, result).map(drop))
    }

    pub fn result(&self, asked: Asked) -> i64 {
        self.results[asked.0]
    }

    pub fn words<const N: usize>(&self, address: u64) -> [u64; N] {
        std::array::from_fn(|at| self.data[(address - SCRIPT_DATA) as usize / 8 + at])
    }
}

/// Whether these are the registers of a thread in a script, or of a child that it has made there.
pub fn is_running(registers: &Registers) -> bool {
    (code::script()..code::call()).contains(&registers.rip)
}

/// Runs one call from the `syscall` instruction at `site`: for a process that has no stub yet, or is to lose it.
pub async fn call_at(thread: &Tracee, site: u64, nr: i64, args: [u64; 6]) -> io::Result<u64> {
    checked(nr as u64, attempt_at(thread, site, nr, args).await?)
}

/// The same, but it returns the call's result even if that is an error.
pub async fn attempt_at(thread: &Tracee, site: u64, nr: i64, args: [u64; 6]) -> io::Result<i64> {
    let result = borrow(thread, async |own| {
        let mut registers = Registers { rax: nr as u64, ..own.at(site) };
        registers.set_args(args);
        thread.set_registers(registers)?;
        run_through_call(thread).await?;
        Ok(thread.registers()?.result())
    });
    result.await
}

/// As `call_at`, in one stop instead of two, for a process that has the stub but no memory for scripts yet.
pub async fn call_in_stub(thread: &Tracee, nr: i64, args: [u64; 6]) -> io::Result<u64> {
    let result = borrow(thread, async |own| {
        let mut registers = Registers { rax: nr as u64, ..own.at(code::call()) };
        registers.set_args(args);
        thread.set_registers(registers)?;
        run_to_halt(thread, &mut None).await?;
        Ok(thread.registers()?.r12 as i64)
    });
    checked(nr as u64, result.await?)
}

/// Runs a thread that is about to make a call until it has, and leaves it stopped on its way out.
pub async fn run_through_call(thread: &Tracee) -> io::Result<()> {
    let (mut entered, mut signal) = (false, 0);
    loop {
        thread.resume_to_call(std::mem::take(&mut signal))?;
        match thread.stop().await? {
            Status::Syscall if entered => return Ok(()),
            // A thread that was parked at a seccomp stop first leaves the call that it skips.
            Status::Syscall => entered = thread.registers()?.call().is_some(),
            Status::Signal(arrived) => signal = unblockable(arrived)?,
            _ => {}
        }
    }
}

/// Lends the thread to `work` with every signal blocked, so that none is taken or lost meanwhile.
pub async fn borrow<T>(thread: &Tracee, work: impl AsyncFnOnce(Registers) -> io::Result<T>) -> io::Result<T> {
    let (registers, mask) = (thread.registers()?, thread.mask()?);
    thread.set_mask(u64::MAX)?;
    let outcome = work(registers).await;
    // After a final status the registers belong to no program, or to another one.
    if outcome.as_ref().err().and_then(io::Error::raw_os_error) != Some(libc::ESRCH) {
        thread.set_registers(registers.outside_call())?;
        thread.set_mask(mask)?;
    }
    outcome
}

/// A thread takes no signal between the entry to a call and its exit, so the mask holds only there.
async fn run_call_under(thread: &Tracee, mask: u64, born: &mut Option<i32>) -> io::Result<()> {
    let (mut entered, mut signal) = (false, 0);
    loop {
        thread.resume_to_call(std::mem::take(&mut signal))?;
        match thread.stop().await? {
            Status::Syscall if entered => break,
            Status::Syscall if thread.registers()?.call().is_some() => {
                entered = true;
                thread.set_mask(mask)?;
                if thread.is_job_stopped() {
                    let rax = -ERESTARTNOINTR as u64;
                    thread.set_registers(Registers { rax, ..thread.registers()?.outside_call() })?;
                }
            }
            Status::Birth => *born = Some(thread.event_tid()?),
            Status::Signal(arrived) => signal = unblockable(arrived)?,
            _ => {}
        }
    }
    thread.set_mask(u64::MAX)?;
    // Otherwise the kernel would make the call again.
    thread.set_registers(thread.registers()?.outside_call())
}

async fn run_to_halt(thread: &Tracee, born: &mut Option<i32>) -> io::Result<()> {
    let mut signal = 0;
    loop {
        thread.resume(std::mem::take(&mut signal))?;
        match thread.stop().await? {
            Status::Seccomp if thread.registers()?.rip == code::halted() => return Ok(()),
            Status::Birth => *born = Some(thread.event_tid()?),
            Status::Signal(arrived) => signal = unblockable(arrived)?,
            // A job-control stop is remembered by the tracee, and takes effect when the thread is released.
            _ => {}
        }
    }
}

/// SIGSTOP is passed on. Any other signal that gets through a full mask is a fault in roam's own code.
fn unblockable(signal: i32) -> io::Result<i32> {
    match signal {
        libc::SIGSTOP => Ok(signal),
        _ => Err(io::Error::other(format!("the stub took signal {signal}"))),
    }
}

pub fn is_error(result: i64) -> bool {
    (-4095..0).contains(&result)
}

fn checked(nr: u64, result: i64) -> io::Result<u64> {
    if !is_error(result) {
        return Ok(result as u64);
    }
    let error = io::Error::from_raw_os_error(-result as i32);
    Err(io::Error::new(error.kind(), format!("{}: {error}", table::name(nr))))
}
