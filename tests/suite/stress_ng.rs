//! stress-ng's stressors verify their work away as they do natively. `make check-stress` runs these.

use roam_tests::{Lab, seconds};

/// Some stressors would set the machine's clock if they could.
const USER: u32 = 1000;
/// It killed a worker of its own between two writes to a counter, and has verified the work all the same.
const COUNTS_ARE_UNTRUSTWORTHY: i32 = 7;

fn verifies_away(name: &str) {
    let (lab, stressor) = (Lab::builder(2).cpus(2).up(), format!("--{}", name.replace('_', "-")));
    let home = lab.node(0);
    let command = ["stress-ng", &stressor, "1", "--verify", "--timeout", "4", "--temp-path", "/tmp"];
    for prefix in [&[][..], &["roam", "run", "--on", "n1"]] {
        let outcome = home.command_as(USER, &[prefix, &command].concat()).limit(seconds(240)).finish();
        let report = outcome.stdout + &outcome.stderr;
        assert!([0, COUNTS_ARE_UNTRUSTWORTHY].contains(&outcome.code), "{prefix:?} gave {}: {report}", outcome.code);
        assert!(report.contains(" successful run"), "{prefix:?}: {report}");
        assert!(!report.contains("fail:") && !report.contains("skip"), "{prefix:?}: {report}");
    }
    let travel = home.last_travel();
    println!("{name}: {:.0}% of the CPU time away, {} calls", travel.share_away() * 100.0, travel.calls_forwarded);
    assert!(travel.calls_forwarded > 0, "the job never left: {travel:?}");
}

macro_rules! stressors {
    ($($topic:ident: $($name:ident),+;)+) => {
        $(mod $topic {
            $(#[test]
            fn $name() {
                super::verifies_away(stringify!($name));
            })+
        })+
    };
}

stressors! {
    files: access, chdir, chmod, chown, copy_file, dentry, dir, dirdeep, dnotify, dup, fallocate, fcntl, file_ioctl,
        filename, flock, fstat, full, getdent, hdd, inotify, iomix, lease, link, locka, lockf, lockofd, mknod, null,
        open, readahead, rename, seal, seek, sendfile, splice, symlink, sync_file, tee, touch, utime, xattr, zero;
    memory: brk, madvise, malloc, memcpy, memfd, mincore, mlock, mmap, mmapaddr, mmapfixed, mmapmany, mprotect, mremap,
        msync, pagemove, stack, vm, vm_addr, vm_rw;
    signals: alarm, kill, sigabrt, sigchld, sigfd, sigfpe, sigio, signal, signest, sigpending, sigpipe, sigq, sigrt,
        sigsegv, sigsuspend, sigtrap;
    timers: clock, hrtimers, itimer, nanosleep, sleep, timer, timerfd;
    processes: clone, context, daemon, exec, exit_group, fork, fp_error, get, longjmp, pidfd, prctl, pthread, rlimit,
        session, spawn, vfork, wait, zombie;
    ipc: dekker, epoll, eventfd, fifo, futex, mq, msg, mutex, peterson, pipe, poll, pty, sem, sem_sysv, shm, shm_sysv,
        sock, sockfd, sockpair, switch, udp;
}
