//! Checks the rows against an independent list of calls, and against the rules of the vocabulary.

use syscalls::Sysno;

use super::{Duty, Entry, Route, TOPICS, name, route, shape};
use crate::rule::Rule;
use crate::shape::{Arg, Source};
use crate::waits::{Form, Timeout, timeout};

fn entries(rule: &Rule<Entry>) -> Vec<Entry> {
    match rule {
        Rule::Always(entry) => vec![*entry],
        Rule::Cases(cases, otherwise) => {
            cases.iter().map(|case| &case.1).chain([*otherwise]).flat_map(entries).collect()
        }
    }
}

fn route_of(call: Sysno, args: [u64; 6]) -> Route {
    route(call.id() as u64, &args)
}

#[test]
fn every_call_has_exactly_one_row() {
    for call in Sysno::iter() {
        assert_eq!(name(call.id() as u64), call.name());
    }
    let mut numbers: Vec<u64> = TOPICS.iter().flat_map(|topic| topic.1).map(|row| row.nr).collect();
    numbers.sort_unstable();
    assert!(numbers.is_sorted_by(|a, b| a < b));
}

#[test]
fn lengths_come_from_numbers_and_fields_lie_in_their_records() {
    fn check(name: &str, arg: &Arg, shape: &[Arg], record_size: usize) {
        let (Arg::In(len) | Arg::Out(len, _) | Arg::Update(len) | Arg::Overwrite(len, _) | Arg::Records(len, _)) = arg
        else {
            return;
        };
        match len.source {
            Source::Constant(number) => assert!(number > 0, "{name}"),
            Source::Arg(index, _) => assert!(matches!(shape.get(index), Some(Arg::Int)), "{name}"),
            Source::Pointee(index) => assert!(matches!(shape[index], Arg::In(_) | Arg::Update(_)), "{name}"),
            Source::Field(offset, _) => assert!(offset < record_size, "{name}"),
        }
        let Arg::Records(_, record) = arg else { return };
        assert!(record.updated.is_sorted() && record.updated.iter().all(|(at, size)| at + size <= record.size));
        for (pointer, arg) in record.pointers {
            assert!(pointer + 8 <= record.size, "{name}");
            assert!(record.updated.iter().all(|(at, size)| at + size <= *pointer || pointer + 8 <= *at), "{name}");
            check(name, arg, shape, record.size);
        }
    }
    for row in TOPICS.iter().flat_map(|topic| topic.1) {
        for shape in entries(&row.rule).iter().filter_map(|entry| entry.shape) {
            assert!(shape.len() <= 6, "{}", row.name);
            shape.iter().for_each(|arg| check(row.name, arg, shape, 0));
        }
    }
}

/// The runner does not watch these, so a new one must be a deliberate decision about the sandbox.
#[test]
fn only_these_calls_ever_run_in_the_body() {
    let rows = TOPICS.iter().flat_map(|topic| topic.1);
    let in_body = rows.filter(|row| entries(&row.rule).iter().any(|entry| entry.route == Route::Body));
    let mut names: Vec<_> = in_body.map(|row| row.name).collect();
    names.sort_unstable();
    assert_eq!(
        names.join(" "),
        "arch_prctl brk futex get_robust_list getitimer getpid getrandom gettid madvise mbind membarrier mincore mmap \
         prctl restart_syscall sched_yield set_robust_list set_tid_address sigaltstack"
    );
}

#[test]
fn futexes_stay_in_the_body_only_if_private_and_untimed() {
    let futex = |op: i32, timeout| route_of(Sysno::futex, [8, op as u64, 0, timeout, 0, 0]);
    let private = libc::FUTEX_PRIVATE_FLAG;
    assert_eq!(futex(libc::FUTEX_WAIT_BITSET | private | libc::FUTEX_CLOCK_REALTIME, 0), Route::Body);
    assert_eq!(futex(libc::FUTEX_CMP_REQUEUE | private, 7), Route::Body);
    for (op, timeout) in
        [(libc::FUTEX_WAIT | private, 1 << 32), (libc::FUTEX_WAKE, 0), (libc::FUTEX_LOCK_PI | private, 0)]
    {
        assert_eq!(futex(op, timeout), Route::Runner(Duty::Futex));
    }
}

#[test]
fn only_private_anonymous_memory_is_mapped_by_the_body() {
    let mmap = |flags: i32| route_of(Sysno::mmap, [0, 4096, 3, flags as u64, 0, 0]);
    assert_eq!(mmap(libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_STACK), Route::Body);
    assert_eq!(mmap(libc::MAP_SHARED | libc::MAP_ANONYMOUS), Route::Runner(Duty::MapFile));
    assert_eq!(mmap(libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_FIXED), Route::Runner(Duty::MapOver));
    assert_eq!(mmap(libc::MAP_PRIVATE), Route::Runner(Duty::MapFile));
    assert!(matches!(mmap(libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_HUGETLB), Route::Home(_)));
}

#[test]
fn the_high_half_of_an_int_is_ignored_as_the_kernel_does() {
    assert!(matches!(route_of(Sysno::ioctl, [0, 7 << 32 | libc::TCGETS, 0, 0, 0, 0]), Route::Deputy(_)));
    assert!(matches!(route_of(Sysno::prctl, [7 << 32 | libc::PR_SET_SECCOMP as u64, 0, 0, 0, 0, 0]), Route::Pin(_)));
    assert_eq!(route_of(Sysno::clock_gettime, [0xffff_fffa, 0, 0, 0, 0, 0]), Route::Runner(Duty::CpuClock));
}

#[test]
fn what_is_unknown_goes_home() {
    for nr in [400, 511, 512, 1 << 30, u64::MAX] {
        assert!(matches!(route(nr, &[0; 6]), Route::Home(_)) && shape(nr, &[0; 6]).is_none());
    }
    assert!(matches!(route_of(Sysno::ioctl, [0, 0xdead, 0, 0, 0, 0]), Route::Home(_)));
}

#[test]
fn only_relative_timeouts_count() {
    let of = |call: Sysno, args| timeout(call.id() as u64, &args);
    assert_eq!(of(Sysno::poll, [8, 1, 50, 0, 0, 0]), Some(Timeout { arg: 2, form: Form::Millis }));
    assert_eq!(of(Sysno::poll, [8, 1, 0xffff_ffff, 0, 0, 0]), None);
    assert_eq!(of(Sysno::epoll_wait, [3, 8, 1, 1 << 32, 0, 0]), None);
    assert_eq!(of(Sysno::select, [0, 0, 0, 0, 8, 0]), Some(Timeout { arg: 4, form: Form::UpdatedTimeval }));
    assert_eq!(of(Sysno::clock_nanosleep, [1, 0, 8, 0, 0, 0]), Some(Timeout { arg: 2, form: Form::Timespec }));
    assert_eq!(of(Sysno::clock_nanosleep, [1, 1, 8, 0, 0, 0]), None);
    assert_eq!(of(Sysno::futex, [8, 128, 0, 8, 0, 0]), Some(Timeout { arg: 3, form: Form::Timespec }));
    assert_eq!(of(Sysno::futex, [8, 128 | 9, 0, 8, 0, 0]), None);
}
