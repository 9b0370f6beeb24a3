//! Calls that only ask, about a path or about the caller. The runner answers them from the leased view, or else repeats what the
//! deputy has said to the same packet under leases.

use roam_abi::table::exact::{asks_about_file, reads_link};
use roam_abi::table::{self, Arg};
use roam_image::window::Window;
use roam_os::seccomp::Notice;
use roam_protocol::Pid;
use roam_protocol::fscache::{CacheLease, CacheRequest, FromCache};
use roam_protocol::leased_view::{Query, Subject, Topic};
use roam_protocol::link::Request;
use roam_protocol::marshal::{Outputs, Packet, Receipt};
use roam_protocol::replay::{Digest, Value};
use roam_stub::answer::Kind;

use super::Then;
use super::view::{Lookup, Viewer};
use crate::body::Body;
use crate::body::in_process::{self, Call};
use crate::fscache::{self, Answer, Known, Question, Requested, Scope};

/// The errors that say something of the path, not of the moment.
const LASTING_ERRORS: [i32; 4] = [libc::ENOENT, libc::EACCES, libc::EINVAL, libc::EROFS];

/// The scopes that a thread is in, as far as they are known.
#[derive(Default)]
pub struct Scopes {
    own: Option<Scope>,
    pub viewer: Viewer,
}

/// An answer that is worth remembering when it comes.
pub struct Cacheable {
    question: Question,
    /// Those that stood before the call left, and those that were requested just before it.
    leases: Vec<CacheLease>,
    requested: Option<Requested>,
}

/// Every other call that could goes home.
pub fn changes_lookup_context(nr: i64) -> bool {
    use libc::*;
    const PLACES: [i64; 3] = [SYS_chdir, SYS_fchdir, SYS_chroot];
    const USERS: [i64; 5] = [SYS_setuid, SYS_setreuid, SYS_setresuid, SYS_setfsuid, SYS_capset];
    const GROUPS: [i64; 5] = [SYS_setgid, SYS_setregid, SYS_setresgid, SYS_setfsgid, SYS_setgroups];
    PLACES.iter().chain(&USERS).chain(&GROUPS).any(|call| *call == nr)
}

impl Body {
    pub fn request(&self, request: CacheRequest) -> Requested {
        self.session.tell_cache(self.handle.epoch, FromCache::CacheRequest(request));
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
        let topic = Topic::of(subject, packet.as_path());
        let (scope, leases) = match topic.clone().map(|topic| self.look_in_view(tid, notice, topic)) {
            Some(Lookup::Stalled) => return Ok(None),
            Some(Lookup::Known(viewed)) => match &viewed.known {
                Known::Answer(result, bytes) => {
                    // If the buffer is too short, the deputy says what comes of that.
                    let outputs = receipt.outputs_of(bytes);
                    let answer =
                        outputs.map(|outputs| Answer { result: *result, outputs, leases: viewed.leases.clone() });
                    if answer.is_some_and(|answer| self.give_answer(tid, notice, (&packet, &receipt), &answer, true)) {
                        return Ok(Some(*result));
                    }
                    Default::default()
                }
                Known::Covered => {
                    let query =
                        self.thread(tid)?.scopes.viewer.context.zip(topic).map(|(it, topic)| Query::new(it, topic));
                    (query.map(|query| Scope::LookupContext(self.handle.epoch, query.context)), viewed.leases.clone())
                }
                _ => Default::default(),
            },
            None if matches!(subject, Subject::Itself | Subject::Parent) => (Some(self.own_scope(tid)?), Vec::new()),
            Some(Lookup::Unknown) | None => Default::default(),
        };
        let Some(scope) = scope else {
            return self.ask(tid, Request::Packet(packet), Then::Unpack(receipt)).map(|()| None);
        };
        let question = Question { scope, packet };
        let known =
            self.session.cache.borrow().answers.get(&question).filter(|it| self.session.may_rely_on(&it.leases));
        if let Some(answer) = known
            && self.give_answer(tid, notice, (&question.packet, &receipt), &answer, subject != Subject::Itself)
        {
            self.session.cache.borrow_mut().answers.count_hit(&question.packet);
            return Ok(Some(answer.result));
        }
        let packet = question.packet.clone();
        let then = match self.cacheable(subject, question, leases) {
            Some(cacheable) => Then::Learn(receipt, Box::new(cacheable)),
            None => Then::Unpack(receipt),
        };
        self.ask(tid, Request::Packet(packet), then).map(|()| None)
    }

    fn own_scope(&mut self, tid: Pid) -> anyhow::Result<Scope> {
        let session = self.session.clone();
        Ok(*self.thread(tid)?.scopes.own.get_or_insert_with(|| session.cache.borrow_mut().answers.new_thread_scope()))
    }

    /// For that, home has to know what the process has found out about files.
    pub fn may_be_rewound(&self) -> bool {
        self.session.is_logged && self.threads.len() > 1
    }

    /// Writes its outputs, and logs it. Returns false if the call has to go home after all.
    fn give_answer(
        &mut self,
        tid: Pid,
        notice: &Notice,
        (packet, receipt): (&Packet, &Receipt),
        answer: &Answer,
        is_leased: bool,
    ) -> bool {
        let is_owed = asks_about_file(notice.nr, &notice.args) || reads_link(notice.nr);
        if self.may_be_rewound() && is_owed {
            return false;
        }
        let memory = self.threads.get(&tid).map(|thread| Window { thread: thread.tracee(), regions: None });
        if !memory.is_some_and(|memory| receipt.unpack(&answer.outputs, &memory)) {
            return false;
        }
        self.publish_answer(tid, notice, packet, answer, is_leased);
        self.log.add_answer(tid, notice, || Value::Repeated {
            digest: Digest::of(&packet.essence()),
            result: answer.result,
            outputs: answer.outputs.clone(),
        });
        true
    }

    /// The stub can repeat an answer that fills one buffer from its start, or none.
    fn publish_answer(
        &mut self,
        tid: Pid,
        notice: &Notice,
        packet: &Packet,
        answer: &Answer,
        is_leased: bool,
    ) -> Option<()> {
        // The stub cannot tell when a leg's term is over.
        (notice.nr != libc::SYS_getcwd as u64 && !answer.leases.iter().any(|lease| lease.is_rehearsed()))
            .then_some(())?;
        let (table, cache, mut output) = (self.in_process.table_for(notice)?, self.session.cache.borrow(), None);
        let mut call = Call { tid, nr: notice.nr, args: [None; 6], path: None };
        for (index, arg) in table::shape(notice.nr, &notice.args)?.iter().enumerate() {
            match arg {
                Arg::Int | Arg::Fd => call.args[index] = Some(notice.args[index]),
                Arg::Path => call.path = Some((index, packet.inputs().to_vec())),
                Arg::Out(..) if output.is_none() && notice.args[index] != 0 => output = Some(index),
                _ => return None,
            }
        }
        let (data, generation) = (answer.outputs.bytes(), is_leased.then(|| cache.generation()));
        let (result, output) = (answer.result, (output.unwrap_or(0), data.len()));
        table.publish(call, &in_process::Answer { kind: Kind::Fixed, result, output, data, generation });
        Some(())
    }

    /// A lease costs home more than a call does, so none is requested until the host has seen the question before.
    fn cacheable(&mut self, subject: Subject, question: Question, leases: Vec<CacheLease>) -> Option<Cacheable> {
        let mut requested = None;
        if subject == Subject::Parent {
            let misses = self.session.cache.borrow_mut().answers.count_miss(&question.packet);
            requested = Some((misses > 0 && fscache::is_due(misses)).then(|| self.request(CacheRequest::Parent))?);
        }
        Some(Cacheable { question, leases, requested })
    }

    /// Home has answered, and no other thread has changed its lookup context meanwhile.
    pub fn learn(&mut self, Cacheable { question, mut leases, requested }: Cacheable, result: i64, outputs: Outputs) {
        leases.extend(requested.iter().filter_map(|requested| requested.get()).flat_map(|grant| &grant.leases));
        let is_lasting = result >= 0 || LASTING_ERRORS.contains(&(result.wrapping_neg() as i32));
        if is_lasting && (requested.is_none() || !leases.is_empty()) {
            self.session.cache.borrow_mut().answers.remember(question, Answer { result, outputs, leases });
        }
    }
}
