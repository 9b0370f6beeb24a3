//! Plays one script of calls twice in one process, natively and then forwarded, and demands the same results and the
//! same change to every byte of memory.
//!
//! While calls are forwarded the process cannot touch the caller's memory, as a deputy cannot, and its scratch memory
//! starts full of junk.

use std::cell::{Cell, RefCell};
use std::fs;
use std::ops::Deref;
use std::os::unix::fs::{FileExt, symlink};

use libc::{MAP_ANONYMOUS, MAP_FIXED_NOREPLACE, MAP_PRIVATE, PROT_NONE, PROT_READ, PROT_WRITE};
use roam_abi::table;
use roam_os::puppet::Puppet;
use roam_protocol::marshal::{MAX_SIZE, Memory, Outputs, Packet, pack};

use crate::arena::{Arena, END, READ_ONLY, START};

pub const SCRATCH: u64 = 0x2000_0000_0000;

/// Arguments of any integer type, widened as a C compiler would.
#[macro_export]
macro_rules! args {
    ($($arg:expr),*) => {{
        let (given, mut args): (&[i128], _) = (&[$($arg as i128),*], [0_u64; 6]);
        args.iter_mut().zip(given).for_each(|(arg, given)| *arg = *given as u64);
        args
    }};
}

pub struct Deputy(pub Puppet);

impl Deputy {
    pub fn start() -> Deputy {
        let deputy = Deputy(Puppet::start().unwrap());
        deputy.map(SCRATCH, MAX_SIZE, PROT_READ | PROT_WRITE);
        deputy.write(SCRATCH, &[0xa5; 1 << 18]);
        deputy
    }

    pub fn call(&self, nr: i64, args: [u64; 6]) -> i64 {
        self.0.call(nr as u64, args).unwrap()
    }

    pub fn map(&self, address: u64, len: u64, protection: i32) {
        let flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE;
        assert_eq!(self.call(libc::SYS_mmap, args![address, len, protection, flags, -1]), address as i64);
    }

    pub fn make(&self, packet: &Packet) -> (i64, Outputs) {
        let result = self.call(packet.nr() as i64, packet.lay_out(SCRATCH, self).unwrap());
        (result, packet.gather(SCRATCH, result, self))
    }
}

impl Memory for Deputy {
    fn read(&self, address: u64, into: &mut [u8]) -> usize {
        self.0.memory().read_at(into, address).unwrap_or(0)
    }

    fn write(&self, address: u64, bytes: &[u8]) -> usize {
        self.0.memory().write_at(bytes, address).unwrap_or(0)
    }

    fn writable(&self, _: u64, _: u64) -> u64 {
        unreachable!("nobody asks this of scratch memory")
    }
}

/// What a call did, as far as its caller can tell.
#[derive(Debug, PartialEq)]
struct Effect {
    call: String,
    result: i64,
    /// Each four bytes that changed: their address, and their new value unless that may vary.
    changes: Vec<(u64, Option<[u8; 4]>)>,
}

pub struct Stage<'a> {
    arena: Arena,
    pub deputy: &'a Deputy,
    forwarding: bool,
    effects: RefCell<Vec<Effect>>,
    went_home: Cell<usize>,
}

impl Deref for Stage<'_> {
    type Target = Arena;

    fn deref(&self) -> &Arena {
        &self.arena
    }
}

/// Returns how many of the calls could not be forwarded. The script starts with no descriptors, in a folder that holds
/// `file`, `link` and `folder`.
pub fn compare(script: impl Fn(&Stage)) -> usize {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("file"), "some text").unwrap();
    symlink("file", folder.path().join("link")).unwrap();
    fs::create_dir(folder.path().join("folder")).unwrap();
    (1..20).for_each(|len| fs::write(folder.path().join("folder").join("n".repeat(len)), "").unwrap());

    let deputy = Deputy::start();
    deputy.map(START, END - START, PROT_NONE);
    let path = format!("{}\0", folder.path().display());
    assert_eq!(deputy.make(&Packet::with_input(libc::SYS_chdir as u64, [0; 6], 0, path.as_bytes())).0, 0);
    let [native, forwarded] = [false, true].map(|forwarding| {
        deputy.call(libc::SYS_close_range, args![0, 199]);
        let (effects, went_home) = Default::default();
        let stage = Stage { arena: Arena::new(), deputy: &deputy, forwarding, effects, went_home };
        script(&stage);
        stage
    });
    let (expected, seen) = (native.effects.take(), forwarded.effects.take());
    for (expected, seen) in expected.iter().zip(&seen) {
        assert!(expected == seen, "natively  {expected:x?}\nforwarded {seen:x?}");
    }
    assert_eq!(expected.len(), seen.len());
    forwarded.went_home.get()
}

/// As [`compare`], for scripts of which every call can be forwarded.
pub fn compare_away(script: impl Fn(&Stage)) {
    assert_eq!(compare(script), 0, "calls went home");
}

impl Stage<'_> {
    pub fn call(&self, nr: i64, args: [u64; 6]) -> i64 {
        self.record(nr, args, false)
    }

    /// A call that must succeed: two equal failures would prove little.
    #[track_caller]
    pub fn ok(&self, nr: i64, args: [u64; 6]) -> u64 {
        u64::try_from(self.call(nr, args)).unwrap()
    }

    #[track_caller]
    pub fn fails(&self, nr: i64, args: [u64; 6], errno: i32) {
        assert_eq!(self.call(nr, args), -i64::from(errno));
    }

    /// For a call whose outputs differ from run to run: compares where it wrote and any error, but no values.
    pub fn varying(&self, nr: i64, args: [u64; 6]) -> i64 {
        self.record(nr, args, true)
    }

    /// Makes a call that gives two descriptors through its last argument.
    pub fn pair(&self, nr: i64, mut args: [u64; 6], last: usize) -> (u64, u64) {
        args[last] = self.room(8);
        self.ok(nr, args);
        (self.int_at(args[last]), self.int_at(args[last] + 4))
    }

    fn record(&self, nr: i64, args: [u64; 6], varying: bool) -> i64 {
        let before = self.bytes.borrow().clone();
        let result = self.forwarding.then(|| self.forward(nr, args)).flatten().unwrap_or_else(|| self.native(nr, args));
        let after = self.bytes.borrow();
        let changes = (0..after.len())
            .step_by(256)
            .filter(|&at| before[at..at + 256] != after[at..at + 256])
            .flat_map(|at| (at..at + 256).step_by(4))
            .filter(|&at| before[at..at + 4] != after[at..at + 4])
            .map(|at| (START + at as u64, after[at..].first_chunk().copied().filter(|_| !varying)))
            .collect();
        let name = table::name(nr as u64);
        let call = if varying { name.into() } else { format!("{name}{args:x?}") };
        self.effects.borrow_mut().push(Effect { call, result: if varying { result.min(0) } else { result }, changes });
        result
    }

    fn forward(&self, nr: i64, args: [u64; 6]) -> Option<i64> {
        let packed = table::shape(nr as u64, &args).and_then(|shape| pack(nr as u64, &args, shape, &self.arena).ok());
        self.went_home.set(self.went_home.get() + usize::from(packed.is_none()));
        let (packet, receipt) = packed?;
        let (result, outputs) = self.deputy.make(&over_the_wire(&packet));
        assert!(receipt.unpack(&over_the_wire(&outputs), &self.arena));
        Some(result)
    }

    fn native(&self, nr: i64, args: [u64; 6]) -> i64 {
        let protect = |from, to: u64, how: i32| self.deputy.call(libc::SYS_mprotect, args![from, to - from, how]);
        protect(START, END, PROT_READ | PROT_WRITE);
        assert_eq!(self.deputy.write(START, &self.bytes.borrow()) as u64, END - START);
        protect(READ_ONLY, END, PROT_READ);
        let result = self.deputy.call(nr, args);
        assert_eq!(self.deputy.read(START, &mut self.bytes.borrow_mut()) as u64, END - START);
        protect(START, END, PROT_NONE);
        result
    }
}

fn over_the_wire<T: serde::Serialize + serde::de::DeserializeOwned>(value: &T) -> T {
    postcard::from_bytes(&postcard::to_stdvec(value).unwrap()).unwrap()
}
