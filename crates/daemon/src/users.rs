//! Who is behind a user ID: the account to which its use of the node is charged, and that account's name.
//!
//! `/etc/subuid` gives a user thousands of IDs, and each would otherwise have a share of its own. A directory server may
//! take any time to answer, so every lookup has a thread of its own, is waited for only briefly, and is remembered.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeSet, HashMap};
use std::io::ErrorKind;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

pub const ROOT: u32 = 0;
const SUBORDINATE_IDS: &str = "/etc/subuid";
/// Counted from the start of a lookup, so one that hangs delays only those who come early.
const PATIENCE: Duration = Duration::from_secs(2);
/// The subordinate IDs are read again if someone comes after this long.
const FRESH: Duration = Duration::from_secs(1);
/// How often the name of a job's user is sought while there is none.
const NAME_RETRY: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Users {
    grants: Lookup<Arc<[Subordinates]>>,
    /// By the name or number that the file gives.
    owners: RefCell<HashMap<String, Rc<Owner>>>,
    names: RefCell<HashMap<u32, Rc<Lookup<String>>>>,
}

/// A line of `/etc/subuid`.
struct Subordinates {
    owner: String,
    ids: Range<u32>,
}

#[derive(Default)]
struct Owner {
    uid: Lookup<u32>,
    /// Those of its IDs that have turned out to be users in their own right, as a directory's large IDs can be.
    named: Lookup<BTreeSet<u32>>,
}

impl Users {
    pub fn new() -> Self {
        let users = Self::default();
        users.grants.renew(FRESH, |_| read_subordinates());
        users
    }

    /// The user ID to which `uid` is charged. It is root's for root alone.
    pub async fn account(&self, uid: u32) -> u32 {
        if uid == ROOT {
            return ROOT;
        }
        self.grants.renew(FRESH, |_| read_subordinates());
        self.grants.settle().await;
        if let Some((name, owner, _)) = self.owner_of(uid) {
            owner.uid.renew(FRESH, move |_| name.parse().ok().or_else(|| Some(uzers::get_user_by_name(&name)?.uid())));
            owner.named.renew(Duration::ZERO, move |named| {
                uzers::get_user_by_uid(uid).map(|_| named.into_iter().flatten().chain([uid]).collect())
            });
            tokio::join!(owner.uid.settle(), owner.named.settle());
        }
        self.last_known_account(uid)
    }

    pub fn last_known_account(&self, uid: u32) -> u32 {
        match self.owner_of(uid) {
            Some((_, owner, first)) if uid != ROOT && !owner.named.has(|named| named.contains(&uid)) => {
                // Root's subordinate IDs are those of containers, which must not be without limits as root is.
                owner.uid.latest().filter(|owner| *owner != ROOT).unwrap_or(first)
            }
            _ => uid,
        }
    }

    /// With its name, and the first of the IDs among which `uid` is.
    fn owner_of(&self, uid: u32) -> Option<(String, Rc<Owner>, u32)> {
        let grants = self.grants.latest()?;
        let Subordinates { owner, ids } = grants.iter().find(|grant| grant.ids.contains(&uid))?;
        Some((owner.clone(), self.owners.borrow_mut().entry(owner.clone()).or_default().clone(), ids.start))
    }

    /// The account's number, if its name is not to be had and never has been.
    pub async fn name(&self, account: u32) -> String {
        let name = self.look_up_name(account, Duration::ZERO);
        name.settle().await;
        name.latest().unwrap_or_else(|| account.to_string())
    }

    /// What to call an account now that was once called `earlier`, which may have been for want of a name.
    pub fn mend_name(&self, account: u32, earlier: &str) -> String {
        let is_number = earlier.parse() == Ok(account);
        let name = is_number.then(|| self.look_up_name(account, NAME_RETRY).latest());
        name.flatten().unwrap_or_else(|| earlier.to_owned())
    }

    fn look_up_name(&self, account: u32, unless_within: Duration) -> Rc<Lookup<String>> {
        let name = self.names.borrow_mut().entry(account).or_default().clone();
        name.renew(unless_within, move |_| Some(uzers::get_user_by_uid(account)?.name().to_string_lossy().into()));
        name
    }
}

fn read_subordinates() -> Option<Arc<[Subordinates]>> {
    let text = match std::fs::read(SUBORDINATE_IDS) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        text => text.ok()?,
    };
    let parse = |line: &str| {
        let mut fields = line.trim().split(':');
        let (owner, first, count) = (fields.next()?, fields.next()?.parse::<u32>().ok()?, fields.next()?);
        let end = u64::from(first).saturating_add(count.parse().ok()?).try_into().unwrap_or(u32::MAX);
        (!owner.starts_with('#')).then(|| Subordinates { owner: owner.to_owned(), ids: first.max(ROOT + 1)..end })
    };
    Some(String::from_utf8_lossy(&text).lines().filter_map(parse).collect())
}

/// The latest answer to a question that may block. At most one thread is asking it.
struct Lookup<T> {
    state: watch::Sender<Progress<T>>,
    began: Cell<Option<Instant>>,
}

struct Progress<T> {
    answer: Option<T>,
    is_asking: bool,
}

impl<T> Default for Lookup<T> {
    fn default() -> Self {
        Self { state: watch::Sender::new(Progress { answer: None, is_asking: false }), began: Cell::new(None) }
    }
}

impl<T: Clone + Send + Sync + 'static> Lookup<T> {
    /// `ask` is given the latest answer, which stands if it finds none.
    fn renew(&self, unless_within: Duration, ask: impl FnOnce(Option<T>) -> Option<T> + Send + 'static) {
        if self.state.borrow().is_asking || self.began.get().is_some_and(|began| began.elapsed() < unless_within) {
            return;
        }
        self.began.set(Some(Instant::now()));
        self.state.send_modify(|state| state.is_asking = true);
        let (state, latest) = (self.state.clone(), self.latest());
        let asking = move || state.send_replace(Progress { answer: ask(latest.clone()).or(latest), is_asking: false });
        if std::thread::Builder::new().spawn(asking).is_err() {
            self.state.send_modify(|state| state.is_asking = false);
        }
    }

    async fn settle(&self) {
        if let Some(began) = self.began.get() {
            let _ = timeout_at(began + PATIENCE, self.state.subscribe().wait_for(|state| !state.is_asking)).await;
        }
    }

    fn latest(&self) -> Option<T> {
        self.state.borrow().answer.clone()
    }

    fn has(&self, is_wanted: impl FnOnce(&T) -> bool) -> bool {
        self.state.borrow().answer.as_ref().is_some_and(is_wanted)
    }
}
