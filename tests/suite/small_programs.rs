//! Each program of `tests/programs` passes natively, away, moved at every call, moved by the clock and passed among
//! tracing threads, with the same output every time.

use roam_tests::{Lab, program};

fn passes_everywhere(name: &str, reasons_for_home: &[&str]) {
    // On one core a program and its keeper take turns, which hides their races.
    let lab = Lab::builder(3).cpus(2).up();
    let home = lab.node(0);
    home.install(&program(name));
    let path = format!("/home/{name}");
    let native = home.exec(&[&path]).ok();
    assert!(native.ends_with("passed"), "{native}");

    let [on, at_every_call, _] = ["--on n1", "--shuffle 0", "--shuffle 10"].map(|options| {
        assert_eq!(home.run(options, &path).wait().ok(), native, "under {options}");
        let travel = home.last_travel();
        travel.assert_was_away(reasons_for_home);
        travel
    });
    // The busier programs call for as long as something lasts, and get less far when they are moved all the time.
    // Even the shortest makes some ten calls that only home can answer while it loads.
    let least = (on.calls_forwarded / 3).min(100);
    assert!(
        at_every_call.calls_forwarded >= least && at_every_call.moves >= (least / 2).max(4),
        "{at_every_call:?}, but {on:?}"
    );

    let lab = Lab::builder(2).cpus(2).planted("RestlessTracers").up();
    lab.node(0).install(&program(name));
    assert_eq!(lab.node(0).run("--shuffle 30", &path).wait().ok(), native, "among tracing threads");
}

/// A module for each folder and a test for each program. Brackets hold the reasons for which it may go home.
macro_rules! programs {
    ($($folder:ident: $($name:ident $([$($reason:literal),+])?),+;)+) => {
        $(mod $folder {
            $(#[test]
            fn $name() {
                super::passes_everywhere(stringify!($name), &[$($($reason),+)?]);
            })+
        })+

        #[test]
        fn every_program_has_a_test() {
            let folders = [$((stringify!($folder), [$(stringify!($name)),+].len())),+];
            for (folder, tests) in folders {
                let sources = std::fs::read_dir(format!("{}/programs/{folder}", env!("CARGO_MANIFEST_DIR")));
                assert_eq!(sources.expect("list a folder").count(), tests, "in {folder}");
            }
        }
    };
}

programs! {
    cpu: cpu_identity, floating_point, general_registers, restartable_sequences, segment_bases, vector_registers;
    memory: bad_pointers, changing_files ["has changed"], guard_regions ["only a part", "guard regions"], libraries, memory_advice,
        partial_buffers ["only a part", "readv"], private_file_mappings ["past the end", "/dev/zero"], program_break,
        protections, remapping, sparse_memory, stack_growth;
    files: appends, changing_answers, deferred_calls ["has changed", "limited its descriptors"], descriptors,
        directories, file_io, file_locks ["has changed"], hot_calls,
        large_transfers ["pread64"], pipes, positions, readiness, steady_writes ["clone"], whole_transfers,
        terminal;
    signals: alternate_stack, changed_actions, core_dumps ["dump core"], fatal_signals, handled_faults ["breakpoint"],
        handler_flags, handlers, ignored_flood, ignored_signals, pending_signals, restarts, signal_stream,
        signals_from_writes, signals_to_self, stop_and_continue, waiting_for_signals;
    time: causal_time, children_ticks, clocks, cpu_accounts ["on a CPU clock", "in the middle of clock_nanosleep"],
        cpu_limit, cpu_timers ["on a CPU clock"], cpu_usage,
        short_sleeps, sleeps, time_stamp_counter, timer_signals ["CPU timers"], vsyscall, wall_timers;
    processes: executing, forking, identity, negative_calls, orphans,
        other_processes ["process_vm_", "by another process"],
        polled_children, proc_reading ["copying /proc"], proc_self,
        rare_calls ["unknown system call", "called mlock", "called munlock", "io_"], resource_limits, small_state ["prctl", "personality"],
        spawning, static_binary, vforking, waiting;
    threads: blocked_threads, condition_variables, hidden_masks, ignored_wakeups, mutexes, robust_and_inheriting_locks,
        killing_threads, overdue_signals, signal_recipients, thread_churn, thread_fates ["first thread"], thread_signals,
        thread_state;
    ipc: event_descriptors, internet_sockets, message_queues, shared_file_mappings, shared_futexes, shared_instructions,
        segments, shared_memory, shared_oddities ["shared memory", "mremap", "madvise"], unfinished_messages ["waits for all"], unix_sockets;
}
