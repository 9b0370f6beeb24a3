//! `roam run --cpus`: programs that size their own pools find the cluster, and threaded libraries do not.

use roam_tests::{Lab, PATIENCE, program, wait_until};

/// Each prints the number of CPUs. The shell forks, so that programs are counted after a fork and an exec away too.
const COUNTERS: [&str; 13] = [
    "nproc",
    "getconf _NPROCESSORS_ONLN",
    "python3 -c 'import os; print(os.cpu_count())'",
    "python3 -c 'import os; print(len(os.sched_getaffinity(0)))'",
    "python3 -c 'import joblib; print(joblib.effective_n_jobs(-1))'",
    "Rscript -e 'writeLines(format(parallel::detectCores()))'",
    "parallel --number-of-threads",
    "grep -c ^processor </proc/cpuinfo",
    "ln -s /proc/cpuinfo /tmp/link && grep -c ^processor /tmp/link",
    "awk -F- '{ print $2 + 1 }' /sys/devices/system/cpu/../cpu/online",
    // By `openat2`.
    r#"perl -e 'my ($path, $how) = ("/proc/cpuinfo", "\0" x 24); open F, "<&=", syscall 437, -100, $path, $how, 24; print scalar(grep /^processor/, <F>), "\n"'"#,
    "awk -F- '/^Cpus_allowed_list/ { print $2 + 1 }' /proc/self/status",
    "taskset -cp $$ | awk -F- '{ print $2 + 1 }'",
];

fn everything_counts(place: &str, cpus: usize) {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    home.install(&program("count_cpus"));
    home.write("job", format!("export HOME=/tmp\n{}\ncount_cpus", COUNTERS.join("\n")));
    let job = home.command_as(1001, &["sh", "-c", &format!("roam run {place} --cpus {cpus} bash job")]).finish();
    let expected = format!("{}{} {cpus} 1", format!("{cpus}\n").repeat(COUNTERS.len()), cpus.min(1024));
    assert_eq!((job.ok(), job.stderr.as_str()), (expected, ""));
    assert_eq!(home.last_travel().share_away() > 0.3, !place.is_empty());
}

#[test]
fn programs_count_three_at_home() {
    everything_counts("", 3);
}

#[test]
fn programs_count_more_than_a_cpu_set_holds_at_home() {
    everything_counts("", 4800);
}

#[test]
fn programs_count_them_away() {
    everything_counts("--on n1", 1100);
}

#[test]
fn a_move_at_every_call_changes_no_count() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    home.install(&program("count_cpus"));
    let script = "count_cpus && nproc && taskset -c 70 nproc && grep Cpus_allowed: /proc/self/status";
    let output = home.run("--shuffle 0 --cpus 72", &format!("sh -c '{script}'")).wait().ok();
    assert_eq!(output, "72 72 1\n72\n1\nCpus_allowed:\t000000ff,ffffffff,ffffffff");
    assert!(home.last_travel().moves > 10);
}

#[test]
fn a_job_that_is_confined_and_logged_counts_them_too() {
    let lab = Lab::with_nodes(2);
    let job = "mkdir /tmp/own && cd /tmp/own && roam run --on n1 --recover --confine . --cpus 9 sh -c 'nproc; getconf _NPROCESSORS_ONLN'";
    assert_eq!(lab.node(0).command_as(1001, &["sh", "-c", job]).finish().ok(), "9\n9");
}

#[test]
fn libraries_have_one_thread_unless_the_user_asks_for_more() {
    const BLAS: &str = "import ctypes, joblib
def threads(): return ctypes.CDLL('libopenblas.so.0').openblas_get_num_threads()
print(*joblib.Parallel(2)([joblib.delayed(threads)()]))";
    let lab = Lab::with_nodes(1);
    let home = lab.node(0);
    home.install(&program("count_cpus"));
    assert_eq!(home.exec(&["roam", "run", "--cpus", "64", "python3", "-c", BLAS]).ok(), "1");
    assert_eq!(
        home.shell(
            "OMP_NUM_THREADS=3 roam run --cpus 64 sh -c 'count_cpus; echo $NUMEXPR_NUM_THREADS $OPENBLAS_NUM_THREADS $MKL_NUM_THREADS'"
        )
        .ok(),
        "64 64 3\n3 0"
    );
    assert_eq!(home.shell("roam run sh -c 'nproc; echo $OMP_NUM_THREADS'").ok(), "1\n");
}

#[test]
fn a_pool_that_sizes_itself_fills_the_cluster() {
    const POOL: &str = "import multiprocessing
def spin(_):
    while True: pass
multiprocessing.Pool().map(spin, range(100), 1)";
    let lab = Lab::builder(3).automatic().up();
    let home = lab.node(0);
    let _job = home.command(&["roam", "run", "--cpus", "all", "python3", "-c", POOL]).spawn();
    wait_until("a worker on each host", PATIENCE, || {
        let rows = home.ps();
        rows.len() == 4 && ["n1", "n2"].iter().all(|host| rows.iter().any(|row| row["node"] == *host))
    });
}

#[test]
fn a_pool_may_be_wider_than_the_usual_limit_of_descriptors_allows() {
    const JOB: &str = "ulimit -Sn 1024; roam run --cpus 600 python3 -c '
import multiprocessing
with multiprocessing.Pool() as pool: print(len(multiprocessing.active_children()), sum(pool.map(abs, range(1000))))'";
    let lab = Lab::builder(1).memory("4G").up();
    assert_eq!(lab.node(0).shell(JOB).ok(), "600 499500");
}

#[test]
fn bad_options_are_explained_and_start_nothing() {
    let lab = Lab::with_nodes(1);
    for (options, complaint) in [
        ("--cpus 0", "from 1 to 8192"),
        ("--cpus 8193", "from 1 to 8192"),
        ("--cpus many", "or `all`"),
        ("--memory lots", "like 512M"),
        ("--memory 8", "1M or more"),
        ("--memory 99999999999999G", "like 512M"),
        ("--max-cores 0", "--max-cores"),
        ("--max-cores 1.5", "--max-cores"),
        ("--max-cores 2 --on n0", "cannot be used with"),
    ] {
        let outcome = lab.node(0).run(options, "true").wait();
        assert!(outcome.code == 125 && outcome.stderr.contains(complaint), "{outcome:?}");
    }
    assert!(lab.node(0).jobs().is_empty());
}
