//! A value that several tracing threads share.

use parking_lot::{RwLock, RwLockReadGuard, RwLockWriteGuard};

/// `Cell` and `RefCell` for threads. As with those, reading borrows may nest. A borrow that would make a `RefCell` panic waits for ever.
#[derive(Default)]
pub struct Locked<T>(RwLock<T>);

impl<T> Locked<T> {
    pub const fn new(value: T) -> Self {
        Self(RwLock::new(value))
    }

    pub fn borrow(&self) -> RwLockReadGuard<'_, T> {
        self.0.read_recursive()
    }

    pub fn borrow_mut(&self) -> RwLockWriteGuard<'_, T> {
        self.0.write()
    }

    /// The old value is dropped outside the lock.
    pub fn set(&self, value: T) {
        self.replace(value);
    }

    pub fn replace(&self, value: T) -> T {
        std::mem::replace(&mut self.borrow_mut(), value)
    }
}

impl<T: Default> Locked<T> {
    pub fn take(&self) -> T {
        self.replace(T::default())
    }
}

impl<T: Copy> Locked<T> {
    pub fn get(&self) -> T {
        *self.borrow()
    }

    /// No other change comes in between.
    pub fn update(&self, change: impl FnOnce(T) -> T) {
        let mut value = self.borrow_mut();
        *value = change(*value);
    }
}

impl<T> From<T> for Locked<T> {
    fn from(value: T) -> Self {
        Self::new(value)
    }
}
