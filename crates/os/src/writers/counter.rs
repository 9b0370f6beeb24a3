//! Reads the kernel's counts of a file's writers and of their mappings, for which there is no system call. No other process can notice.
//!
//! A BPF program follows the pointers from the calling thread to the inode behind one of its descriptors. It is attached
//! to nothing, and runs only when asked. The kernel itself fills in the offsets of the fields as it loads the program.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::sync::LazyLock;

use crate::bpf::{self, *};

pub(super) type Program = LazyLock<io::Result<OwnedFd>>;

/// A structure, and a field of it.
pub(super) type Field = (&'static str, &'static str);

/// What the last of a row of fields is. The others are pointers.
#[derive(Clone, Copy)]
pub(super) enum Last {
    Counter,
    Number,
    Pointer,
}

/// A program's result has only 32 bits.
enum Wanted {
    Value,
    LowHalfOfAddress,
    HighHalfOfAddress,
}

/// From a thread to its array of open files.
const TO_FILES: [Field; 3] = [("task_struct", "files"), ("files_struct", "fdt"), ("fdtable", "fd")];
/// What the program returns if a pointer could not be followed.
const FAILED: i32 = i32::MAX;

pub(super) static WRITERS: Program =
    LazyLock::new(|| load(&[("file", "f_inode"), ("inode", "i_writecount")], Last::Counter));
static MAPPINGS: Program =
    LazyLock::new(|| load(&[("file", "f_mapping"), ("address_space", "i_mmap_writable")], Last::Counter));

/// How many open files, counting those that only a mapping keeps, can write to this one. The count is negative while
/// it is being run as a program, and nobody can become a writer. `O_PATH` is enough, and no file server is asked.
pub fn count(file: BorrowedFd) -> io::Result<i32> {
    run(&WRITERS, file)
}

/// Whether some process is known to have a shared mapping of it that is writable, or can be made so.
pub fn is_mapped_for_stores(file: BorrowedFd) -> bool {
    run(&MAPPINGS, file).is_ok_and(|count| count > 0)
}

pub(super) fn run(program: &io::Result<OwnedFd>, file: BorrowedFd) -> io::Result<i32> {
    run_for(program, file, Wanted::Value)
}

/// Where the last field is in the kernel's memory.
pub(super) fn address(program: &io::Result<OwnedFd>, file: BorrowedFd) -> io::Result<u64> {
    let half = |wanted| run_for(program, file, wanted).map(|half| u64::from(half as u32));
    Ok(half(Wanted::HighHalfOfAddress)? << 32 | half(Wanted::LowHalfOfAddress)?)
}

pub(super) fn borrowed<T>(loaded: &io::Result<T>) -> io::Result<&T> {
    loaded.as_ref().map_err(|error| io::Error::new(error.kind(), error.to_string()))
}

fn run_for(program: &io::Result<OwnedFd>, file: BorrowedFd, wanted: Wanted) -> io::Result<i32> {
    Some(bpf::run(borrowed(program)?, (wanted as u64) << 32 | file.as_raw_fd() as u64)?)
        .filter(|count| *count != FAILED)
        .ok_or(io::ErrorKind::InvalidData.into())
}

/// A program that returns the low 32 bits of that to which these fields lead from an open file.
pub(super) fn load(from_file: &[Field], last: Last) -> io::Result<OwnedFd> {
    let fields = [&TO_FILES[..], from_file].concat();
    let (types, (code, relocations)) = (Types::new(&fields, last), instructions(&fields));
    let (bytes, mut request) = (types.bytes(), Request::new());
    request.address(0, &bytes[..]); // btf
    request.number(16, bytes.len() as u32); // btf_size
    let description = request.open(BTF_LOAD)?;

    // Each has an instruction's offset, a structure, the path to its first field, and 0 for "that field's offset".
    let relocations: Vec<_> =
        relocations.iter().zip(types.structures).map(|(at, id)| [*at, id, types.path, 0]).collect();
    let (function, mut request) = ([0, types.function], Request::for_program(RAW_TRACEPOINT, &code));
    request.number(72, description.as_raw_fd() as u32); // prog_btf_fd
    request.number(76, size_of_val(&function) as u32); // func_info_rec_size
    request.address(80, &function); // func_info
    request.number(88, 1); // func_info_cnt
    request.number(116, relocations.len() as u32); // core_relo_cnt
    request.address(128, &relocations[..]); // core_relos
    request.number(136, size_of::<[u32; 4]>() as u32); // core_relo_rec_size
    request.open(PROG_LOAD)
}

/// The program, and for each field the offset of the instruction that adds its offset.
fn instructions(fields: &[Field]) -> (Vec<Instruction>, Vec<u32>) {
    const COPY_LOW_HALF: u8 = 0xbc;
    const SHIFT_RIGHT: u8 = 0x77;
    // r3 = *r3
    let follow = [&read_word_or_return(FAILED)[..], &[op(LOAD, 3, STACK, -8, 0)]].concat();
    let mut code = vec![
        op(LOAD, 7, 1, 0, 0),
        op(COPY_LOW_HALF, 6, 7, 0, 0),
        op(SHIFT_RIGHT, 7, 0, 0, 32),
        op(MULTIPLY, 6, 0, 0, 8),
        op(CALL, 0, 0, 0, GET_CURRENT_TASK),
        op(COPY, 3, RESULT, 0, 0),
    ];
    let mut relocations = Vec::new();
    for (_, field) in fields {
        relocations.push(size_of_val(&code[..]) as u32);
        code.extend([op(ADD, 3, 0, 0, 0), op(COPY, 8, 3, 0, 0)]);
        code.extend(&follow);
        if *field == "fd" {
            code.push(op(ADD_REGISTER, 3, 6, 0, 0));
            code.extend(&follow);
        }
    }
    code.extend([op(COPY, RESULT, 3, 0, 0), op(SKIP_IF_EQUAL, 7, 0, 3, Wanted::Value as i32)]);
    code.extend([op(COPY, RESULT, 8, 0, 0), op(SKIP_IF_EQUAL, 7, 0, 1, Wanted::LowHalfOfAddress as i32)]);
    code.extend([op(SHIFT_RIGHT, RESULT, 0, 0, 32), op(EXIT, 0, 0, 0, 0)]);
    (code, relocations)
}

/// Fields in the BPF type format, for the kernel to match with its own structures by their names.
#[derive(Default)]
struct Types {
    words: Vec<u32>,
    names: Vec<u8>,
    count: u32,
    structures: Vec<u32>,
    function: u32,
    path: u32,
}

impl Types {
    fn new(fields: &[Field], last: Last) -> Self {
        let [int, pointer, structure, function, prototype] = [1, 2, 4, 12, 13].map(|kind: u32| kind << 24);
        let mut types = Self { names: vec![0], ..Self::default() };
        let (number, address) = (types.add("int", &[int, 4, 32]), types.add("", &[pointer, 0]));
        let (name, signature) = (types.name("counter"), types.add("", &[prototype, number]));
        let atomic = types.add("", &[structure | 1, 4, name, number, 0]);
        for (at, (name, field)) in fields.iter().enumerate() {
            let (kind, field) = (
                if at + 1 == fields.len() { [atomic, number, address][last as usize] } else { address },
                types.name(field),
            );
            let id = types.add(name, &[structure | 1, 8, field, kind, 0]);
            types.structures.push(id);
        }
        (types.function, types.path) = (types.add("roam_writers", &[function, signature]), types.name("0:0"));
        types
    }

    fn name(&mut self, name: &str) -> u32 {
        let at = self.names.len() as u32;
        self.names.extend(name.bytes().chain([0]));
        if name.is_empty() { 0 } else { at }
    }

    fn add(&mut self, name: &str, rest: &[u32]) -> u32 {
        let name = self.name(name);
        self.words.extend([name].iter().chain(rest));
        self.count += 1;
        self.count
    }

    fn bytes(&self) -> Vec<u8> {
        const MAGIC_AND_VERSION: u32 = 0x0001_eb9f;
        let len = size_of_val(&self.words[..]) as u32;
        let header = [MAGIC_AND_VERSION, 24, 0, len, len, self.names.len() as u32];
        header.iter().chain(&self.words).flat_map(|word| word.to_le_bytes()).chain(self.names.clone()).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::os::fd::AsFd;

    use rustix::fs::{Mode, OFlags};
    use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};

    use super::*;
    use crate::task::path_of;

    #[test]
    fn a_writer_counts_for_as_long_as_its_descriptor_or_its_mapping_lasts() {
        let writer = rustix::fs::open("/tmp", OFlags::TMPFILE | OFlags::RDWR, Mode::RWXU).unwrap();
        let place = rustix::fs::open(path_of(&writer), OFlags::PATH, Mode::empty()).unwrap();
        let second = File::options().write(true).open(path_of(&place)).unwrap();
        assert_eq!(count(place.as_fd()).unwrap(), 2);
        assert!(!is_mapped_for_stores(place.as_fd()));
        // SAFETY: the kernel chooses an address that is free, and nothing refers to it.
        let page = unsafe { mmap(std::ptr::null_mut(), 1, ProtFlags::WRITE, MapFlags::SHARED, &writer, 0) }.unwrap();
        drop((writer, second));
        assert_eq!(count(place.as_fd()).unwrap(), 1);
        assert!(is_mapped_for_stores(place.as_fd()));
        // SAFETY: as above.
        unsafe { munmap(page, 1) }.unwrap();
        assert_eq!(count(place.as_fd()).unwrap(), 0);
    }
}
