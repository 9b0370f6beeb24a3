//! The words in which rows are written.

pub(super) use linux_raw_sys::general::{__kernel_old_timeval as timeval, __kernel_timespec as timespec};

use super::Route;
pub(super) use super::{Duty, Entry, Row};
pub(super) use crate::rule::{Rule, negative, null};
pub(super) use crate::shape::Arg::*;
pub(super) use crate::shape::*;

pub(super) const BODY: Rule<Entry> = Rule::Always(Entry { route: Route::Body, shape: None });

pub(super) const fn deputy(shape: &'static [Arg]) -> Rule<Entry> {
    Rule::Always(Entry { route: Route::Deputy(shape), shape: Some(shape) })
}

pub(super) const fn runner(duty: Duty) -> Rule<Entry> {
    Rule::Always(Entry { route: Route::Runner(duty), shape: None })
}

/// A duty that may end with the deputy making the call.
pub(super) const fn both(duty: Duty, shape: &'static [Arg]) -> Rule<Entry> {
    Rule::Always(Entry { route: Route::Runner(duty), shape: Some(shape) })
}

pub(super) const fn home(reason: &'static str) -> Rule<Entry> {
    Rule::Always(Entry { route: Route::Home(reason), shape: None })
}

pub(super) const fn pin(reason: &'static str) -> Rule<Entry> {
    Rule::Always(Entry { route: Route::Pin(reason), shape: None })
}

pub(super) const UNKNOWN_REQUEST: Rule<Entry> = home("makes a request that is not in the call table");

pub(super) const SIGSET: Arg = reads::<u64>();
/// A structure that grows with the kernel's version and comes with its size. None may be larger than a page.
pub(super) const fn extensible(size_arg: usize) -> Len {
    size(size_arg).at_most(4096)
}

/// The kernel refuses longer lists of buffers, and sends no more messages than this at once.
pub(super) const MAX_VECTORS: u32 = linux_raw_sys::general::UIO_MAXIOV;

type Vector = linux_raw_sys::general::iovec;
const VECTOR_LEN: Len = field(8, Width::Long);
pub(super) const VECTOR_IN: Record = Record::of::<Vector>(&[(0, In(VECTOR_LEN))]);
pub(super) const VECTOR_OUT: Record = Record::of::<Vector>(&[(0, fills(VECTOR_LEN))]);
pub(super) const VECTOR_UPDATE: Record = Record::of::<Vector>(&[(0, Update(VECTOR_LEN))]);
