//! Calls that only ask, about a path or about the caller. Once home has answered one under leases, the runner gives the
//! same answer to the same packet.

use roam_abi::table::{self, Arg};
use roam_image::window::Window;
use roam_os::seccomp::Notice;
use roam_protocol::Pid;
use roam_protocol::fscache::{CacheRequest, FromCache, LONGEST_PATH, LookupContext};
use roam_protocol::link::Request;
use roam_protocol::marshal::{Outputs, Packet, Receipt};
use roam_protocol::replay::{Digest, Value};
use roam_stub::answer::Kind;

use super::Then;
use crate::body::Body;
use crate::body::in_process::{self, Call};
use crate::fscache::{self, Answer, Question, Requested, Scope};

/// The errors that say something of the path, not of the moment.
const LASTING_ERRORS: [i32; 4] = [libc::ENOENT, libc::EACCES, libc::EINVAL, libc::EROFS];

/// The scopes that a thread is in, as far as they are known.
#[derive(Default)]
pub struct Scopes {
    own: Option<Scope>,
    lookup_context: Option<LookupContext>,
    has_asked_lookup_context: bool,
}

/// An answer that is worth remembering when it comes.
pub struct Cacheable {
    question: Question,
    /// None is needed for what only the thread itself can change.
    requested: Option<Requested>,
}

#[derive(Clone, Copy, PartialEq)]
enum Subject {
    Path { folder: i32, follows_link: bool },
    Itself,
    Parent,
}

impl Subject {
    fn of(nr: u64, args: &[u64; 6]) -> Option<Self> {
        let path = |follows_link| Self::Path { folder: libc::AT_FDCWD, follows_link };
        let path_at = |flags: u64| Self::Path { folder: args[0] as i32, follows_link: flags & NO_FOLLOW == 0 };
        const NO_FOLLOW: u64 = libc::AT_SYMLINK_NOFOLLOW as u64;
        Some(match nr as i64 {
            libc::SYS_stat | libc::SYS_access => path(true),
            libc::SYS_lstat | libc::SYS_readlink => path(false),
            libc::SYS_newfstatat | libc::SYS_faccessat2 => path_at(args[3]),
            libc::SYS_statx => path_at(args[2]),
            libc::SYS_faccessat => path_at(0),
            libc::SYS_readlinkat => path_at(NO_FOLLOW),
            libc::SYS_getuid | libc::SYS_geteuid | libc::SYS_getgid | libc::SYS_getegid => Self::Itself,
            libc::SYS_getresuid | libc::SYS_getresgid => Self::Itself,
            libc::SYS_clock_getres if (0..=libc::CLOCK_BOOTTIME).contains(&(args[0] as i32)) => Self::Itself,
            libc::SYS_getppid => Self::Parent,
            _ => return None,
        })
    }
}

/// Every other call that could goes home.
pub fn changes_lookup_context(nr: i64) -> bool {
    use libc::*;
    const PLACES: [i64; 3] = [SYS_chdir, SYS_fchdir, SYS_chroot];
    const USERS: [i64; 5] = [SYS_setuid, SYS_setreuid, SYS_setresuid, SYS_setfsuid, SYS_capset];
    const GROUPS: [i64; 5] = [SYS_setgid, SYS_setregid, SYS_setresgid, SYS_setfsgid, SYS_setgroups];
    PLACES.iter().chain(&USERS).chain(&GROUPS).any(|call| *call == nr)
}

/// An absolute path leads to the same place from any working directory.
fn scope_of_path(lookup_context: LookupContext, packet: &Packet) -> Scope {
    Scope::LookupContext(if packet.inputs().starts_with(b"/") {
        LookupContext { folder: [0; 3], ..lookup_context }
    } else {
        lookup_context
    })
}

impl Body {
    pub fn request(&self, tid: Pid, request: CacheRequest) -> Requested {
        self.session.tell_cache(self.handle.epoch, FromCache::CacheRequest(tid, request));
        self.session.cache.borrow_mut().expect_grant()
    }

    /// Returns the call's result if it is known here, and otherwise forwards it.
    pub fn repeat_or_forward(&mut self, tid: Pid, notice: &Notice) -> anyhow::Result<Option<i64>> {
        let Notice { nr, mut args, .. } = *notice;
        // The deputy writes to shared memory in place, so such an answer would have no outputs.
        let is_plain = || self.is_own_thread(tid) && !args.iter().any(|arg| self.is_shared(*arg));
        let Some(subject) = Subject::of(nr, &args).filter(|_| is_plain()) else {
            return self.forward(tid, nr, args, Then::Unpack).map(|()| None);
        };
        let count = table::shape(nr, &args).unwrap_or_default().len();
        args[count..].fill(0);
        let Some((packet, receipt)) = self.pack_or_refuse(tid, nr, args)? else { return Ok(None) };
        if self.log.is_replayed() {
            return self.ask(tid, Request::Packet(packet), Then::Unpack(receipt)).map(|()| None);
        }
        let question = Question { scope: self.scope(tid, subject, &packet)?, packet };
        if let Some(result) = self.repeat(tid, &question, &receipt) {
            self.publish_answer(tid, notice, &question);
            let cache = self.session.cache.borrow();
            self.log.add_answer(tid, notice, || {
                let outputs = cache.answers.get(&question).map(|answer| answer.outputs.clone()).unwrap_or_default();
                Value::Repeated { digest: Digest::of(&question.packet.essence()), result, outputs }
            });
            return Ok(Some(result));
        }
        let packet = question.packet.clone();
        let then = match self.cacheable(tid, subject, question) {
            Some(cacheable) => Then::Learn(receipt, Box::new(cacheable)),
            None => Then::Unpack(receipt),
        };
        self.ask(tid, Request::Packet(packet), then).map(|()| None)
    }

    fn scope(&mut self, tid: Pid, subject: Subject, packet: &Packet) -> anyhow::Result<Option<Scope>> {
        let session = self.session.clone();
        let scopes = &mut self.thread(tid)?.scopes;
        Ok(match subject {
            Subject::Path { .. } => scopes.lookup_context.map(|lookup_context| scope_of_path(lookup_context, packet)),
            _ => Some(*scopes.own.get_or_insert_with(|| session.cache.borrow_mut().answers.new_thread_scope())),
        })
    }

    fn repeat(&self, tid: Pid, question: &Question, receipt: &Receipt) -> Option<i64> {
        let memory = Window { thread: self.threads.get(&tid)?.tracee(), regions: None };
        let cache = self.session.cache.borrow();
        let answer = cache.answers.get(question).filter(|answer| self.session.may_rely_on(&answer.leases))?;
        let result = receipt.unpack(&answer.outputs, &memory).then_some(answer.result)?;
        drop(cache);
        self.session.cache.borrow_mut().answers.count_hit(&question.packet);
        Some(result)
    }

    /// The stub can repeat an answer that fills one buffer from its start, or none.
    fn publish_answer(&mut self, tid: Pid, notice: &Notice, question: &Question) -> Option<()> {
        let (table, cache) = (self.in_process.table_for(notice)?, self.session.cache.borrow());
        let (answer, mut output) = (cache.answers.get(question)?, None);
        let mut call = Call { tid, nr: notice.nr, args: [None; 6], path: None };
        for (index, arg) in table::shape(notice.nr, &notice.args)?.iter().enumerate() {
            match arg {
                Arg::Int | Arg::Fd => call.args[index] = Some(notice.args[index]),
                Arg::Path => call.path = Some((index, question.packet.inputs().to_vec())),
                Arg::Out(..) if output.is_none() && notice.args[index] != 0 => output = Some(index),
                _ => return None,
            }
        }
        let (data, generation) = (answer.outputs.bytes(), (!answer.leases.is_empty()).then(|| cache.generation()));
        let (result, output) = (answer.result, (output.unwrap_or(0), data.len()));
        table.publish(call, &in_process::Answer { kind: Kind::Fixed, result, output, data, generation });
        Some(())
    }

    /// Leases cost home more than a call does, so none is asked for until the host has seen the question before.
    fn cacheable(&mut self, tid: Pid, subject: Subject, question: Question) -> Option<Cacheable> {
        let is_due = |body: &Self| {
            let misses = body.session.cache.borrow_mut().answers.count_miss(&question.packet);
            (misses > 0).then(|| fscache::is_due(misses))
        };
        let request = match subject {
            Subject::Itself => None,
            Subject::Parent => is_due(self)?.then_some(Some(CacheRequest::Parent))?,
            Subject::Path { folder, follows_link } => {
                let path = question.packet.inputs().strip_suffix(&[0]).filter(|path| path.len() <= LONGEST_PATH)?;
                (*path.first()? == b'/' || folder == libc::AT_FDCWD).then_some(())?;
                let (is_due, scopes) = (is_due(self)?, &mut self.threads.get_mut(&tid)?.scopes);
                (!std::mem::replace(&mut scopes.has_asked_lookup_context, true) || is_due).then_some(())?;
                let rights = scopes.lookup_context.map(|lookup_context| lookup_context.rights);
                Some(CacheRequest::Path { path: path.to_vec().into(), follows_link, rights })
            }
        };
        Some(Cacheable { question, requested: request.map(|request| self.request(tid, request)) })
    }

    /// Home has answered, and no other thread has changed its lookup context meanwhile.
    pub fn learn(&mut self, tid: Pid, Cacheable { mut question, requested }: Cacheable, result: i64, outputs: Outputs) {
        let grant = requested.as_ref().and_then(|requested| requested.get());
        if let (Some(lookup_context), Some(thread)) =
            (grant.and_then(|grant| grant.lookup_context), self.threads.get_mut(&tid))
        {
            thread.scopes.lookup_context = Some(lookup_context);
            question.scope = Some(scope_of_path(lookup_context, &question.packet));
        }
        let leases = grant.map(|grant| grant.leases.clone()).unwrap_or_default();
        let is_lasting = result >= 0 || LASTING_ERRORS.contains(&(result.wrapping_neg() as i32));
        if is_lasting && question.scope.is_some() && (requested.is_none() || !leases.is_empty()) {
            self.session.cache.borrow_mut().answers.remember(question, Answer { result, outputs, leases });
        }
    }
}
