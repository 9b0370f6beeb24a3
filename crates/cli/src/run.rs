//! `roam run`: being seized by a keeper, and then becoming the command with nothing else changed.

use std::env;
use std::ffi::OsString;
use std::io::ErrorKind;
use std::os::fd::AsRawFd;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};

use anyhow::{Context, Result, bail, ensure};
use roam_daemon::Size;
use roam_os::confine::Confinement;
use roam_os::inherit::OneThread;
use roam_protocol::NodeId;
use roam_protocol::local::{COMMAND_LIMIT_CHARS, MOST_CPUS, Reply, Request, RunOptions};

use crate::client::{Client, DaemonAway};
use crate::cpus::{self, Cpus};
use crate::listings;

/// The statuses of `env` and `nice`.
pub const ROAM_FAILED: u8 = 125;
const CANNOT_EXECUTE: u8 = 126;
const NOT_FOUND: u8 = 127;
const TEMPORARY_FOLDER: &str = "TMPDIR";
const CONFINE: Protection =
    Protection { setting: "confine", variable: "ROAM_CONFINE", at_start: "ROAM_JOB_CONFINE", waiver: "--no-confine" };
const HOSTS: Protection =
    Protection { setting: "hosts", variable: "ROAM_HOSTS", at_start: "ROAM_JOB_HOSTS", waiver: "--hosts all" };
/// The libraries that the command is to preload, and where that list is kept while this program does without them.
const PRELOAD: (&str, &str) = ("LD_PRELOAD", "ROAM_JOB_PRELOAD");

/// The names of a protection that a job can have by default.
struct Protection {
    /// The site's default.
    setting: &'static str,
    /// The user's, and the variable that keeps the value with which the job began.
    variable: &'static str,
    at_start: &'static str,
    /// The flag that turns both off.
    waiver: &'static str,
}

#[derive(clap::Args)]
pub struct Run {
    /// Keep the job's processes on this node whenever they can be away
    #[arg(long, value_name = "NODE")]
    on: Option<String>,
    /// Test transparency: move each process every MS milliseconds, or with 0 at every forwarded call
    #[arg(long, value_name = "MS")]
    shuffle: Option<u64>,
    /// Let a process whose host is lost go on elsewhere, if that can be done exactly
    #[arg(long, overrides_with = "no_recover")]
    recover: bool,
    /// Do not, whatever this site's default is
    #[arg(long)]
    no_recover: bool,
    /// Let the job write only in this folder, and read only there and in the system's. Repeatable [default: $ROAM_CONFINE, a list like $PATH]
    #[arg(long, value_name = "FOLDER", conflicts_with = "no_confine")]
    confine: Vec<PathBuf>,
    /// Let a confined job read this folder too. Repeatable
    #[arg(long, value_name = "FOLDER", conflicts_with = "no_confine")]
    read_only: Vec<PathBuf>,
    /// Let a confined job make links that lead anywhere, though your own commands may then follow them
    #[arg(long)]
    any_links: bool,
    /// Do not confine it, whatever your default or this site's is
    #[arg(long)]
    no_confine: bool,
    /// Use only these hosts, named singly or by a group of the settings; or `all` [default: $ROAM_HOSTS]
    #[arg(long, value_name = "A,B", value_delimiter = ',', value_parser = clap::builder::NonEmptyStringValueParser::new())]
    hosts: Vec<String>,
    /// Have the job's programs find this many CPUs when they count them; `all` is `roam slots`
    #[arg(long, value_name = "N", value_parser = cpus::parse)]
    cpus: Option<Cpus>,
    /// What one process will grow to, like 4G, so that it starts only where that is free
    #[arg(long, value_name = "SIZE", value_parser = parse_memory)]
    memory: Option<u64>,
    /// The most cores that the job takes
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..), conflicts_with_all = ["on", "shuffle"])]
    max_cores: Option<u32>,
    /// Speed up very frequent calls away, such as getrusage, by patching the C library. A program that reads that code sees the patches
    #[arg(long)]
    patch_libc: bool,
    /// Speed up the start of software on NFS, CVMFS or an overlay. Opens and stats there may then be 0.15 s out of date
    #[arg(long)]
    look_ahead: bool,
    /// Say nothing on the terminal when a process is lost, or when the job ends
    #[arg(long, short, env = "ROAM_QUIET", value_parser = clap::builder::FalseyValueParser::new())]
    quiet: bool,
    #[arg(required = true, trailing_var_arg = true, value_name = "CMD")]
    command: Vec<OsString>,
}

impl Run {
    /// Returns only on failure.
    pub fn become_command(self) -> ExitCode {
        let mut command = Command::new(&self.command[0]);
        if let Err(error) = self.enter_job(&mut command) {
            eprintln!("roam run: {error:#}");
            return ExitCode::from(ROAM_FAILED);
        }
        let error = roam_os::inherit::exec(command.args(&self.command[1..]));
        eprintln!("roam run: {}: {error}", self.command[0].display());
        ExitCode::from(if error.kind() == ErrorKind::NotFound { NOT_FOUND } else { CANNOT_EXECUTE })
    }

    fn enter_job(&self, program: &mut Command) -> Result<()> {
        // The daemon would say the same, but a job must go on while there is none.
        if let Some(keeper) = roam_daemon::keeper_of(std::process::id() as i32) {
            let waived = roam_daemon::waived_by(keeper).context("looking at the job's keeper")?;
            let mut asked = RunOptions { on: self.on.clone().map(NodeId), ..RunOptions::default() };
            return self.stay_in_job(&waived, || match ask_to_run("", &mut asked)? {
                Reply::InJob { options, .. } => Ok(options),
                _ => Ok(None),
            });
        }
        shed_threads(program)?;
        let cpus = match self.cpus {
            Some(Cpus::All) => Some(listings::slots()?.clamp(1, MOST_CPUS)),
            Some(Cpus::Count(count)) => Some(count),
            None => None,
        };
        cpus.into_iter().for_each(|count| cpus::prepare(program, count));
        let command: String =
            self.command.join(" ".as_ref()).to_string_lossy().chars().take(COMMAND_LIMIT_CHARS).collect();
        let recover = (self.recover || self.no_recover).then_some(self.recover);
        // Only the reply tells whether the site confines the job.
        let (relays_pipe, ties) = roam_os::confine::ties()?;
        let as_bytes = |folders: Vec<PathBuf>| folders.into_iter().map(OsString::from).collect();
        let mut options = RunOptions {
            shared_pipes: Vec::new(),
            relays_pipe: Some(relays_pipe.as_raw_fd()),
            recover,
            confine: self.confinement()?.map(as_bytes),
            any_links: self.any_links,
            hosts: self.hosts()?,
            on: self.on.clone().map(NodeId),
            shuffle_ms: self.shuffle,
            quiet: self.quiet,
            cpus,
            memory_bytes: self.memory,
            max_cores: self.max_cores,
            patches_libc: self.patch_libc,
            looks_ahead: self.look_ahead,
            lacks_landlock: !roam_os::landlocked::may_be_landlocked(),
        };
        // The keeper insists on it. A user namespace's root, to whom / does not belong, is an ordinary user.
        if !rustix::process::geteuid().is_root() || rustix::fs::stat("/")?.st_uid != 0 {
            rustix::thread::set_no_new_privs(true)?;
        }
        // It may take a child, which must not be the job's.
        let forbids_moves = roam_home::forbids_moves();
        let mut reply = ask_to_run(&command, &mut options)?;
        if let Reply::Confine(folders) = &reply {
            options.confine = Some(as_bytes(resolve(folders)?));
            reply = ask_to_run(&command, &mut options)?;
        }
        match reply {
            Reply::Seized { read_only, shows_baseline } => {
                let confine = self.confinement_to(options.folders(), read_only)?;
                for Protection { variable, at_start, .. } in self.wanted_defaults() {
                    program.envs(env::var_os(variable).map(|value| (at_start, value)));
                }
                let what = if confine.writable.is_empty() { "entering the job" } else { "confining the job" };
                let had_temporary_folder = !confine.writable.is_empty() && has_temporary_folder();
                roam_home::enter_job(shows_baseline, cpus.is_some(), forbids_moves, &confine, ties, ask_for_groups)
                    .context(what)?;
                if had_temporary_folder && !has_temporary_folder() {
                    program.env(TEMPORARY_FOLDER, "/tmp");
                }
                Ok(())
            }
            // Under `hidepid` only the daemon can tell.
            Reply::InJob { options, waived } => self.stay_in_job(&waived, || Ok(options)),
            _ => bail!("the daemon did not start a job"),
        }
    }

    /// Where two rules meet, the stricter wins. Only the flag `--confine` opens a folder below a read-only one, or one
    /// that the site lets all jobs read.
    fn confinement_to(&self, mut writable: Vec<PathBuf>, mut of_site: Vec<PathBuf>) -> Result<Confinement> {
        if writable.is_empty() {
            ensure!(self.read_only.is_empty(), "--read-only is for a job with --confine");
            return Ok(Confinement::default());
        }
        of_site.retain(|folder| expand(folder).exists());
        let given = [&of_site[..], &self.read_only].concat();
        given.iter().try_for_each(|given| refuse_links(&expand(given), &writable))?;
        let (mut read_only, protected) = (resolve(&given)?, resolve(&self.read_only)?);
        if self.confine.is_empty() {
            writable.retain(|it| !read_only.iter().any(|above| it.starts_with(above)));
        } else {
            writable.retain(|it| !protected.contains(it));
            read_only.retain(|it| !writable.contains(it));
        }
        ensure!(!writable.is_empty(), "all of the job's folders are read-only; give it one to write in with --confine");
        let confinement = Confinement { read_only, writable, any_links: self.any_links };
        let is_opened = |given: &PathBuf| given.canonicalize().is_ok_and(|it| confinement.is_writable(&it));
        for given in given.iter().map(|it| expand(it)).filter(|it| !is_opened(it)) {
            for (link, parent, target) in links_on(&given)? {
                ensure!(
                    !confinement.is_writable(&parent),
                    "the job could replace the link {link:?}, so that path cannot be kept read-only. Name {target:?} instead"
                );
            }
        }
        confinement.refuse_aliases()?;
        Ok(confinement)
    }

    /// A command inside a job has that job's options, so it must not ask for others.
    fn stay_in_job(
        &self,
        waived: &[String],
        ask_daemon: impl FnOnce() -> Result<Option<Box<RunOptions>>>,
    ) -> Result<()> {
        ensure!(
            self.confine.is_empty() && self.read_only.is_empty() && self.hosts.iter().all(|name| name == "all"),
            "inside a job, --confine and --hosts cannot be changed"
        );
        let value_of = |variable| env::var_os(variable).filter(|value| !value.is_empty());
        for Protection { variable, at_start, .. } in self.wanted_defaults() {
            ensure!(
                value_of(variable).is_none() || value_of(variable) == value_of(at_start),
                "inside a job, ${variable} cannot be changed; set it for the outer `roam run`, or unset it here"
            );
        }
        for Protection { setting, variable, waiver, .. } in self.wanted_defaults() {
            ensure!(
                value_of(variable).is_some() || !waived.iter().any(|it| it == setting),
                "inside a job that has {waiver}, this site's setting `{setting}` cannot be honoured; give {waiver} here too"
            );
        }
        let Some(flag) = self.unmet_by(&RunOptions::default()) else { return Ok(()) };
        let job = ask_daemon().and_then(|options| options.context("the daemon does not know the job"));
        let job = job.with_context(|| format!("cannot tell whether the enclosing job has {flag}"))?;
        self.unmet_by(&job).map_or(Ok(()), |flag| {
            bail!("inside a job, {flag} cannot be changed; give it to the outer `roam run`, or leave it out here")
        })
    }

    /// A flag whose promise a job with these options would not keep.
    fn unmet_by(&self, job: &RunOptions) -> Option<&str> {
        let has_cpus = match self.cpus {
            Some(Cpus::Count(count)) => job.cpus == Some(count),
            Some(Cpus::All) => job.cpus.is_some(),
            None => true,
        };
        let flags = [
            ("--recover", !self.recover || job.recover == Some(true)),
            ("--max-cores", self.max_cores.is_none_or(|most| job.max_cores.is_some_and(|cores| cores <= most))),
            ("--memory", self.memory <= job.memory_bytes),
            ("--cpus", has_cpus),
            ("--patch-libc", self.patch_libc <= job.patches_libc),
            ("--look-ahead", self.look_ahead <= job.looks_ahead),
            ("--on", self.on.is_none() || self.on.clone().map(NodeId) == job.on),
            ("--shuffle", self.shuffle.is_none() || self.shuffle == job.shuffle_ms),
        ];
        flags.into_iter().find_map(|(flag, is_kept)| (!is_kept).then_some(flag))
    }

    /// The user's defaults that the flags do not turn off.
    fn wanted_defaults(&self) -> impl Iterator<Item = Protection> {
        let has_all_hosts = self.hosts.iter().any(|name| name == "all");
        [(!self.no_confine).then_some(CONFINE), (!has_all_hosts).then_some(HOSTS)].into_iter().flatten()
    }

    fn confinement(&self) -> Result<Option<Vec<PathBuf>>> {
        match env::var_os(CONFINE.variable).filter(|list| !list.is_empty()) {
            _ if self.no_confine || !self.confine.is_empty() => resolve(&self.confine).map(Some),
            list => list.map(|list| resolve(&env::split_paths(&list).collect::<Vec<_>>())).transpose(),
        }
    }

    fn hosts(&self) -> Result<Vec<String>> {
        let Some(list) = env::var_os(HOSTS.variable).filter(|list| self.hosts.is_empty() && !list.is_empty()) else {
            return Ok(self.hosts.clone());
        };
        let names = list.to_str().unwrap_or_default().split(',').filter(|name| !name.is_empty());
        let names: Vec<_> = names.map(String::from).collect();
        ensure!(!names.is_empty(), "$ROAM_HOSTS should be like desk1,desk2 or `all`, not {list:?}");
        Ok(names)
    }
}

/// Only a process with one thread can be seized or confined, and a preloaded library may have started another. This program
/// then starts again without those libraries, and leaves them to the command.
fn shed_threads(program: &mut Command) -> Result<()> {
    restore_preload(program);
    let Some(libraries) = env::var_os(PRELOAD.0).filter(|_| OneThread::check().is_err()) else { return Ok(()) };
    let (mut again, mut arguments) = (Command::new("/proc/self/exe"), env::args_os());
    again.arg0(arguments.next().unwrap_or_default()).args(arguments).env_remove(PRELOAD.0).env(PRELOAD.1, libraries);
    Err(roam_os::inherit::exec(&mut again)).context("starting again without $LD_PRELOAD")
}

/// Undoes what `shed_threads` has done to the environment.
pub fn restore_preload(program: &mut Command) -> &mut Command {
    match env::var_os(PRELOAD.1) {
        Some(libraries) => program.env(PRELOAD.0, libraries).env_remove(PRELOAD.1),
        None => program,
    }
}

fn ask_for_groups(own: rustix::process::Gid) -> std::io::Result<()> {
    match Client::ask(Request::MapGroups).and_then(|mut client| client.reply()) {
        // Linux refuses the daemon if this command was in a user namespace already.
        Err(refusal) if !refusal.is::<DaemonAway>() => roam_os::confine::groups::map_own(own),
        reply => reply.map(drop).map_err(std::io::Error::other),
    }
}

fn has_temporary_folder() -> bool {
    env::var_os(TEMPORARY_FOLDER).is_some_and(|folder| rustix::fs::access(folder, rustix::fs::Access::WRITE_OK).is_ok())
}

fn ask_to_run(command: &str, options: &mut RunOptions) -> Result<Reply> {
    if options.is_confined() {
        options.shared_pipes = roam_os::confine::shared_input_pipes().context("confining the job")?;
    }
    Client::ask(Request::Run { command: command.into(), options: options.clone() })?.reply()
}

/// Canonical paths, each before those below it.
fn resolve(folders: &[PathBuf]) -> Result<Vec<PathBuf>> {
    let resolve = |folder: &PathBuf| {
        let given = expand(folder);
        let path = given.canonicalize();
        let path = path.with_context(|| format!("cannot confine the job to {}", folder.display()))?;
        ensure!(
            path.is_dir() && path.parent().is_some(),
            "--confine needs a folder other than /, not {}",
            path.display()
        );
        Ok((given, path))
    };
    let (given, mut folders): (Vec<_>, Vec<_>) = folders.iter().map(resolve).collect::<Result<_>>()?;
    folders.sort();
    given.iter().try_for_each(|given| refuse_links(given, &folders))?;
    Ok(folders)
}

fn expand(folder: &Path) -> PathBuf {
    let at_home = folder.strip_prefix("~").ok().zip(env::home_dir()).map(|(rest, home)| home.join(rest));
    at_home.unwrap_or_else(|| folder.into())
}

/// An earlier job may have put a link in the place of a folder within its own, to be given more the next time.
fn refuse_links(given: &Path, folders: &[PathBuf]) -> Result<()> {
    let working_folder = env::current_dir()?;
    for (link, parent, target) in links_on(given)? {
        ensure!(
            folders.iter().chain([&working_folder]).all(|it| target.starts_with(it) || !parent.starts_with(it)),
            "the link {link:?} leads out of the job's folder, and a job may have made it. If it is yours, name {target:?} instead"
        );
    }
    Ok(())
}

/// Each link that a path passes through, also by way of another, with the real paths of its folder and its target.
fn links_on(path: &Path) -> Result<Vec<(PathBuf, PathBuf, PathBuf)>> {
    let path: PathBuf = env::current_dir()?.join(path).components().collect();
    let links = path.ancestors().filter(|it| it.is_symlink()).filter_map(|it| Some((it, it.parent()?)));
    let mut found = Vec::new();
    for (link, parent) in links {
        // This fails for a circle.
        found.push((link.into(), parent.canonicalize()?, link.canonicalize()?));
        found.extend(links_on(&parent.canonicalize()?.join(link.read_link()?))?);
    }
    Ok(found)
}

fn parse_memory(text: &str) -> Result<u64, String> {
    match text.parse()? {
        // Any process is larger, so the unit has been forgotten.
        Size(..0x10_0000) => Err("give a size of 1M or more, like 512M or 8G".to_owned()),
        Size(bytes) => Ok(bytes),
    }
}
