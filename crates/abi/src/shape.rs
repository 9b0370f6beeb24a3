//! The vocabulary in which the table says what memory a call reads and writes.

/// One argument of a call, or one pointer in a [`Record`]. Arguments past the end of a shape are plain numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Arg {
    /// Passed as it is.
    Int,
    /// A descriptor: passed as it is too, since every descriptor is at home.
    Fd,
    /// A file's name: a string of which the kernel reads [`PATH_MAX`] bytes at most.
    Path,
    /// A string of which the kernel reads this many bytes at most.
    Text(u32),
    /// A null-terminated list of strings, as for `execve`.
    Strings,
    /// Bytes that the kernel reads.
    In(Len),
    /// Bytes that the kernel writes when the call succeeds, and never reads.
    Out(Len, Filled),
    /// Bytes that the kernel may read, and may write in any pattern, whatever the result. They travel to home, and
    /// those that changed travel back. This is exact for every flat buffer; `In` and `Out` are merely cheaper.
    Update(Len),
    /// Carried as an `Update`, but the kernel never reads it. What it held before is no part of the request, and may differ in a replay.
    Overwrite(Len, Written),
    /// This many structures that hold pointers.
    Records(Len, &'static Record),
}

pub const PATH_MAX: u32 = 4096;

/// How much of an [`Arg::Out`] a successful call has written.
#[derive(Clone, Copy, Debug, PartialEq, Hash, Eq, serde::Serialize, serde::Deserialize)]
pub enum Filled {
    All,
    /// As many bytes as the result says, spread in order over all buffers of this kind.
    Bytes,
    /// As many items of this size as the result says.
    Items(u32),
    /// A header of this size, and as many bytes as the result says.
    After(u32),
    /// As `Bytes`, in `linux_dirent64` records, whose padding the kernel leaves alone.
    Entries,
}

/// Which bytes of an [`Arg::Overwrite`] a call has written. A comparison misses those that already had their new value, and a replay needs them too.
#[derive(Clone, Copy, Debug, PartialEq, Hash, Eq, serde::Serialize, serde::Deserialize)]
pub enum Written {
    /// None: this is padding.
    Never,
    OnSuccess,
    IfPositive,
    IfInterrupted,
    /// On success, as many as its length then says.
    Counted,
    /// As `Counted`, in control messages, whose padding the kernel leaves alone.
    Control,
    /// The six fields of a `siginfo_t` that `waitid` sets, whatever its result.
    ChildInfo,
    /// All, if `waitid` has put a signal into its third argument.
    WithChild,
    /// On success, as many sets as `capget`'s first argument asks for.
    Capabilities,
    /// The `revents` of each `pollfd`. The other fields are inputs.
    Events,
}

/// A structure that holds pointers.
#[derive(Debug, PartialEq, Eq)]
pub struct Record {
    pub size: usize,
    /// Each pointer's offset, and what it points at.
    pub pointers: &'static [(usize, Arg)],
    /// The offset and size of each field that the kernel may write.
    pub updated: &'static [(usize, usize)],
    /// The offset and size of each field that the kernel never reads.
    pub unread: &'static [(usize, usize, Written)],
    /// The offset of a 32-bit field that stands for the call's result for this record's buffers, as in `recvmmsg`.
    pub result_at: Option<usize>,
}

/// Where the number behind a [`Len`] is found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    Constant(u32),
    /// The argument with this index.
    Arg(usize, Width),
    /// The `int` at which the argument with this index points.
    Pointee(usize),
    /// The field at this offset of the enclosing [`Record`].
    Field(usize, Width),
}

/// The C type as which the kernel reads a number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Width {
    Short,
    /// A negative one counts as zero: the kernel refuses it before it looks at the buffer.
    Int,
    Unsigned,
    Long,
}

impl Width {
    pub fn narrow(self, value: u64) -> u64 {
        match self {
            Width::Short => u64::from(value as u16),
            Width::Int => (value as i32).max(0) as u64,
            Width::Unsigned => u64::from(value as u32),
            Width::Long => value,
        }
    }
}

/// A buffer's length, as a function of one number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Len {
    pub source: Source,
    scale: Scale,
    header: u32,
    least: u32,
    most: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Scale {
    Items(u32),
    /// A set in whole `long`s, with this many bits fewer than the number says.
    Bits {
        fewer: u8,
    },
}

impl Len {
    const fn new(source: Source) -> Len {
        Len { source, scale: Scale::Items(1), header: 0, least: 0, most: u64::MAX }
    }

    /// The length, given the number that `source` names.
    pub fn given(&self, number: u64) -> u64 {
        let body = match self.scale {
            Scale::Items(size) => number.saturating_mul(size.into()),
            Scale::Bits { fewer } => number.saturating_sub(fewer.into()).div_ceil(64) * 8,
        };
        body.saturating_add(self.header.into()).max(self.least.into()).min(self.most)
    }

    /// The number counts items of type `T`.
    pub(crate) const fn items<T>(self) -> Len {
        Len { scale: Scale::Items(size_of::<T>() as u32), ..self }
    }

    pub(crate) const fn bits(self) -> Len {
        Len { scale: Scale::Bits { fewer: 0 }, ..self }
    }

    /// The NUMA calls take the size of a set of nodes plus one.
    pub(crate) const fn nodes(self) -> Len {
        Len { scale: Scale::Bits { fewer: 1 }, ..self }
    }

    pub(crate) const fn plus(self, header: u32) -> Len {
        Len { header, ..self }
    }

    pub(crate) const fn at_least(self, least: u32) -> Len {
        Len { least, ..self }
    }

    /// The kernel never looks further than this, whatever the number says.
    pub(crate) const fn at_most(self, most: u32) -> Len {
        Len { most: most as u64, ..self }
    }
}

pub(crate) const fn fixed(len: u32) -> Len {
    Len::new(Source::Constant(len))
}

pub(crate) const fn size(arg: usize) -> Len {
    Len::new(Source::Arg(arg, Width::Long))
}

pub(crate) const fn int(arg: usize) -> Len {
    Len::new(Source::Arg(arg, Width::Int))
}

pub(crate) const fn unsigned(arg: usize) -> Len {
    Len::new(Source::Arg(arg, Width::Unsigned))
}

pub(crate) const fn int_at(arg: usize) -> Len {
    Len::new(Source::Pointee(arg))
}

pub(crate) const fn field(offset: usize, width: Width) -> Len {
    Len::new(Source::Field(offset, width))
}

/// The kernel reads one `T`.
pub(crate) const fn reads<T>() -> Arg {
    Arg::In(fixed(size_of::<T>() as u32))
}

/// The kernel writes one whole `T` if the call succeeds, and nothing if it fails.
pub(crate) const fn writes<T>() -> Arg {
    Arg::Out(fixed(size_of::<T>() as u32), Filled::All)
}

/// The kernel may read or write any part of one `T`.
pub(crate) const fn updates<T>() -> Arg {
    Arg::Update(fixed(size_of::<T>() as u32))
}

/// The kernel never reads the `T`, and writes all of it if the call succeeds. Unlike `writes`, this stays exact if a driver writes less.
pub(crate) const fn overwrites<T>() -> Arg {
    overwrites_if::<T>(Written::OnSuccess)
}

pub(crate) const fn overwrites_if<T>(written: Written) -> Arg {
    Arg::Overwrite(fixed(size_of::<T>() as u32), written)
}

/// The kernel writes as many bytes as the result says.
pub(crate) const fn fills(len: Len) -> Arg {
    Arg::Out(len, Filled::Bytes)
}

pub(crate) const fn one(record: &'static Record) -> Arg {
    Arg::Records(fixed(1), record)
}

impl Record {
    /// A `T` that the kernel only reads.
    pub(crate) const fn of<T>(pointers: &'static [(usize, Arg)]) -> Record {
        Record { size: size_of::<T>(), pointers, updated: &[], unread: &[], result_at: None }
    }
}
