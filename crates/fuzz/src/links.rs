//! What a keeper and a runner read from each other.

use std::cell::Cell;
use std::fs::File;
use std::os::unix::fs::FileExt;

use roam_abi::table;
use roam_image::script::Script;
use roam_image::{family, memory, process};
use roam_net::blob::{Blob, Place};
use roam_net::channel::{self, Recipient};
use roam_net::{frame, pages};
use roam_protocol::clock::{CLOCKS, HomeClock, Stamp};
use roam_protocol::cpu::{Class, Cpu, xsave};
use roam_protocol::image::{Audience, FileId, Image, ThreadImage};
use roam_protocol::link::{News, Order, Outcome, Preface, Purpose, Request, Step, ToHome, ToHost, Transfer};
use roam_protocol::marshal::{self, Outputs, Packet};
use roam_protocol::sequence::SequenceCheck;
use roam_protocol::usage::Usage;
use roam_protocol::views::{Amendment, Counts, ProcSample, State, View};
use roam_stub::layout::{SCRATCH, ZONE};
use rustix::fs::{MemfdFlags, memfd_create};
use serde::de::DeserializeOwned;

use crate::memory::Stretch;
use crate::{block_on, take};

/// Larger calls differ only in how long they take.
const SCRATCH_LIMIT_BYTES: u64 = 1 << 20;

struct Reader<P, M> {
    preface: fn(P),
    message: fn(M),
    has_read: Cell<bool>,
}

impl<P: DeserializeOwned, M: channel::Message> Recipient for Reader<P, M> {
    type Preface = P;
    type Message = M;

    fn preface(&self, preface: P) {
        (self.preface)(preface);
    }

    fn message(&self, message: M) {
        self.has_read.set(true);
        (self.message)(message);
    }
}

/// Takes the input first as all that comes over a link, and then as the contents of one batch.
fn read<P: DeserializeOwned, M: channel::Message>(input: &[u8], preface: fn(P), message: fn(M)) -> Option<()> {
    const LAST: u32 = 1 << 30;
    let reader = Reader { preface, message, has_read: Cell::new(false) };
    block_on(channel::read(input, &reader));
    block_on(channel::read(&[&(LAST | input.len() as u32).to_le_bytes(), input].concat()[..], &reader));
    reader.has_read.get().then_some(())
}

pub fn to_host(input: &[u8]) -> Option<()> {
    let _ = block_on(frame::read::<Purpose>(&mut &*input, 256));
    if let Ok(cpu) = frame::decode::<Cpu>(input) {
        let _ = (cpu.class().fits(&Class::default()), cpu.execute(Default::default()));
    }
    read(
        input,
        |preface: Preface| use_stamp(&preface.stamp),
        |message| match message {
            ToHost::Order(_, Order::Build(plan)) => use_image(&plan.image),
            ToHost::Order(_, Order::Reply { outcome: Outcome::Done { outputs, .. }, .. }) => use_outputs(&outputs),
            _ => {}
        },
    )
}

pub fn to_home(input: &[u8]) -> Option<()> {
    let message = |message| match message {
        ToHome::News(_, News::Call(call)) => {
            SequenceCheck::default().admit(call.sequence, call.withdrawals);
            match call.request {
                Request::Packet(packet) => drop(carry_out(&packet, call.sequence as i64, &[])),
                Request::Access(access, sequel) => {
                    drop(carry_out(&Packet::of_access(&access, sequel, call.tid), 8, &[]))
                }
                _ => {}
            }
        }
        ToHome::News(_, News::Step(_, Step::Frozen(image, _))) => use_image(&image),
        ToHome::News(_, News::Ended(process, thread)) => {
            [process].into_iter().chain(thread.map(|usage| *usage)).for_each(use_usage)
        }
        ToHome::Usages(usages) => usages.iter().for_each(|(_, usage)| use_usage(*usage)),
        ToHome::Reports(reports) => reports.iter().for_each(|(_, report)| use_usage(report.usage)),
        _ => {}
    };
    read(input, |()| {}, message)
}

/// Does home's part of a call. `written` is what the scratch memory holds where the call's inputs do not.
pub fn carry_out(packet: &Packet, result: i64, written: &[u8]) -> Option<Outputs> {
    table::name(packet.nr());
    let size = Some(packet.size()).filter(|size| *size <= SCRATCH_LIMIT_BYTES)?;
    packet.lay_out(SCRATCH, &Stretch::of_scratch(SCRATCH, size, &[]))?;
    let outputs = packet.gather(SCRATCH, result, &Stretch::of_scratch(SCRATCH, size, written));
    assert!(outputs.size() as u64 <= size, "a call gave back more than it had room for");
    Some(outputs)
}

fn use_outputs(outputs: &Outputs) {
    const GETRESUID: u64 = 118;
    let (body, args) = (Stretch::of_body(&[]), [4096, 5000, 6000, 0, 0, 0]);
    let shape = table::shape(GETRESUID, &args).expect("a forwarded call");
    marshal::pack(GETRESUID, &args, shape, &body).expect("a sound call").1.unpack(outputs, &body);
}

/// An image that is sound but for its addresses, which are given in pages so that they get past the first checks.
pub fn image(mut input: &[u8]) -> Option<()> {
    let mut zeros = &[0; 256][..];
    let (mut image, leader): (Image, ThreadImage) = take(&mut zeros).expect("an empty image");
    (image.threads, image.mappings, image.inheritance) = (vec![leader], take(&mut input)?, take(&mut input)?);
    let inherited = image.inheritance.iter_mut().flat_map(|it| it.ranges.iter_mut().chain(&mut it.template.ranges));
    for range in image.mappings.iter_mut().map(|mapping| &mut mapping.range).chain(inherited) {
        *range = range.start << 12..range.end << 12;
    }
    use_image(&image);
    Some(())
}

/// Another host's bytes fill a template's pages and no others.
pub fn relay(mut input: &[u8]) -> Option<()> {
    let (ranges, offset) = (vec![1..3, 5..6, 9..13], take(&mut input)?);
    let file = File::from(memfd_create("template", MemfdFlags::CLOEXEC).expect("a file in memory"));
    let place = Place::pages(file.try_clone().expect("a duplicate"), &ranges);
    let blob = Blob::empty(FileId { hash: [0; 32], len: 7, audience: Audience::Everyone }, place).expect("a blob");
    let blob = std::sync::Arc::new(blob);
    let _ = block_on(roam_net::relay::draw(input, &blob));
    let _ = (blob.append(offset, input), blob.piece(offset));
    let mut bytes = [0; 16];
    file.read_at(&mut bytes, 0).expect("read the file");
    assert!((0..).zip(bytes).all(|(at, byte)| byte == 0 || ranges.iter().any(|range| range.contains(&at))));
    assert!(!blob.is_true());
    (blob.filled() > 0).then_some(())
}

fn use_image(image: &Image) {
    if memory::check(image).is_err() {
        return;
    }
    let mut script = Script::default();
    for mapping in &image.mappings {
        assert!(!memory::overlaps(&mapping.range, &ZONE), "an image may replace the stub");
        memory::map(&mut script, mapping, -1);
        memory::refresh(&mut script, mapping);
    }
    memory::unmap_all_but(&mut script, image.mappings.iter().map(|mapping| mapping.range.clone()));
    family::carve(&mut script, image);
    if let Some(revision) = &image.revision {
        roam_image::precopy::extend(&mut script, &revision.kept, &image.mappings);
        roam_image::precopy::drop_pages(&mut script, revision);
    }
    process::restore(&mut script, &image.state);
    for thread in &image.threads {
        use_usage(thread.usage);
        xsave::fits(&xsave::convert(&thread.vector_state, 7, 832), 7);
        let saved = |address| Ok::<_, ()>([address; 3]);
        let _ = roam_stub::vdso::undo(thread.registers.outside_call(), image.vdso.code, &image.vdso.entries, saved);
    }
    use_stamp(&image.last_readings);
}

fn use_stamp(stamp: &Stamp) {
    let mut clock = HomeClock::default();
    for (stamp, host_ns) in [(&Stamp::default(), 0), (stamp, 1 << 40)] {
        clock.observe(stamp, host_ns);
        CLOCKS.iter().for_each(|id| assert!(clock.read_ns(*id, host_ns + 1).is_some()));
        clock.last_readings(host_ns + 2);
    }
}

fn use_usage(usage: Usage) {
    (usage + usage - Usage::default()).added_to([1; 18]);
}

/// Whatever arrives, nothing is written outside the mapping that was expected.
pub fn pages(input: &[u8]) -> Option<()> {
    const ROOM: std::ops::Range<u64> = 2..100;
    let _ = block_on(frame::read::<Transfer>(&mut &*input, 64));
    let file = File::from(memfd_create("body", MemfdFlags::CLOEXEC).expect("a file in memory"));
    let memory = pages::Memory::new(file, vec![ROOM]);
    // Headings of the right length are too rare to wait for.
    let framed = input.chunks(4).flat_map(|heading| [&[heading.len() as u8, 0, 0, 0], heading].concat());
    let received =
        [input.to_vec(), framed.collect()].map(|wire| block_on(pages::receive(&mut &wire[..], &memory)).ok());
    let mut before = [0; ROOM.start as usize];
    memory.file.read_at(&mut before, 0).expect("read the file");
    assert!(before == [0; 2] && memory.file.metadata().expect("measure the file").len() <= ROOM.end);
    received.into_iter().flatten().next().map(drop)
}

/// A host's text, with home's own after it in the input, since a process chooses its name and those of its files.
pub fn views(mut input: &[u8]) -> Option<()> {
    const HOME: &[u8] = b"1000-4000 r--p 00002000 08:01 77 /lib/a\n9000-a000 rw-s 00000000 00:01 5 /b\n\
        State:\tt (tracing stop)\nVmSize:\t 8 kB\nVmHWM:\t 4 kB\nVmPeak:\t 9 kB\n7 (a) t 1 7 7 0 -1 0 1 2 0 0 3 1 5 0 20 0 1 0 9 4096 1\n";
    let (view, is_in_call, sample): (View, bool, ProcSample) = take(&mut input)?;
    let (own, thread) = (Counts::Told(sample.process), Counts::Added { away: sample.thread, at_least: sample.process });
    let state = if is_in_call { State::InCall } else { State::Running };
    let amendment = Amendment { own, thread, children_away: sample.thread, state, ..Amendment::default() };
    for sample in [Some(&sample), Some(&ProcSample { text: input.to_vec(), ..sample }), None] {
        view.compose(HOME.to_vec(), sample, &amendment, &ZONE);
        view.compose([input, b"\n", HOME].concat(), sample, &amendment, &ZONE);
    }
    Some(())
}
