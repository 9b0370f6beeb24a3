# The journal

One file for each design decision: the problem and how it showed, each option with its numbers, what failed, and the choice.
An entry tells of its own time. [ARCHITECTURE.md](../ARCHITECTURE.md) and [docs/](../docs) describe roam as it is.

Bugs and their causes have [an index of their own](bugs/README.md), and [a ledger](bug-ledger.md) says which are still open.

## Splitting a process
- [Catching a body's calls](interception.md)
- [The deputy](deputy.md)
- [The call table and marshalling](call-table.md)
- [Who can reach a mailbox](mailboxes.md)
- [Home's clock on a host](clock.md)
- [How tracing leaked into threaded programs](ignored-signals.md)
- [Shared memory](shared-memory.md)
- [Calls that stand through a move](standing-calls.md)
- [What a process reads about itself](self-views.md)
- [When a host's kernel says no](host-limits.md)
- [Pinning for the use of a feature, not for having it](pins-for-use.md)
- [CPU classes](cpu-classes.md)
- [Showing a job more CPUs than its home has](cpu-count.md)
- [Letting containers spread](containers.md)

## Moving it
- [The hand-off](hand-off.md)
- [Copying a process while it runs](pre-copy.md)
- [Signals and losses during a move](prompt-signals.md)
- [Sending a family's memory once](families.md)
- [A parent that forks while it is away](forks-away.md)
- [A pool's workers leave as changes from their template](forks-as-changes.md)
- [What a child costs its home](huge-pages.md)

## A home that serves thousands
- [The keeper's structure, and its threads](keeper-structure.md)
- [The keeper's `Process`, by state](process-states.md)
- [Several tracing threads](tracing-threads.md)
- [What a birth and a script cost their home](cheap-births.md)
- [What a guest's signal costs](guest-signals.md)
- [A pool's lock is held for three trips](pool-trips.md)
- [Clerks: writes without the deputy](direct-writes.md)
- [Mixed calls from hosts with eight callers each](passes.md)
- [What an event costs in a large job](event-cost.md)
- [A saturated home](saturated-home.md)

## Files and starts
- [Answering for files on the host](file-cache.md)
- [Answering inside the process](in-process.md)
- [Programs whose start is mostly calls](heavy-starts.md)
- [One leased view for a job](leased-view.md)
- [A program's start is made on its host](starts-on-hosts.md)
- [The trail: starts at home fill the leased view](trail.md)
- [What guests wait for on cold hosts](cold-hosts.md)
- [Input that is read crosses home's link once](input-chunks.md)
- [Files on servers, overlays and images](loans.md)
- [Software on servers and overlays starts on hosts](rehearsals.md)
- [A process reads back what it has written](read-back.md)
- [Private files on other people's machines](private-files.md)
- [Pipes between guests still go through home](private-pipes.md)

## Placement
- [The placement policy](placement.md)
- [Grants: the second placement](grants.md)
- [A small placement](small-placement.md)
- [Holding](holding.md)
- [Memory: processes that are all half grown, and guests on the disk](memory.md)
- [Keeping cores busy between processes](gaps.md)
- [Lending cores to the job that is nearest its end](lending.md)
- [Filling hosts evenly, and by their speed](even-filling.md)
- [Guests that cost home more than they save it, and hosts that are slow](futile-guests.md)
- [Placing a job of 20,000 processes](decisions-at-scale.md)
- [Membership and hints](membership.md)
- [A truer simulator](simulator.md)

## Failures and recovery
- [Leases and their timings](leases.md)
- [Recovery by checked replay](recovery.md)
- [Rejoining: an outage costs its own length](rejoining.md)
- [What `--recover` costs when nothing fails](cost-of-recovery.md)
- [Listing what was unfinished when a keeper or home died](unfinished-processes.md)

## Security
- [The security review](security.md)
- [The split of privileges](privileges.md)
- [Confining a job](confinement.md)
- [Enrolment and revocation](enrolment.md)
- [Sharing the daemon](daemon-limits.md)

## Using and running it
- [Watching a job](watching.md)
- [Saying what limits a job](what-limits-a-job.md)
- [What is known of a job the next morning](job-records.md)
- [Upgrades, shutdowns and the unit](upgrades.md)
- [What real desktops do to a node](desktops.md)

## Measurements
- [One home and 500 separate cores](five-hundred-cores.md)
- [A night on 600 separate machines](night-on-machines.md)
- [`51cef44` against the release](against-the-release.md)
- [The night](night.md)
- [Benchmarks that show the gaps](workloads.md)
- [Measuring where the core-seconds go](breakdown.md)
- [What the fixes cost](cost-of-fixes.md)
- [Earlier benchmarks](earlier-benchmarks.md)

## Tests and checks
- [The lab](lab.md)
- [The test programs and the benchmark](test-programs.md)
- [The time that the tests take](test-time.md)
- [The promise checker](checker.md)
- [Checks that excused too much](stricter-checks.md)
- [Earlier runs of the checker](checker-runs.md)
- [The long checks under the stricter rules](long-checks.md)
- [The outside check](outside-check.md)
- [Tests that others wrote, and random ones](outside-suites.md)
- [Bugs found by fault points and by the simulation](bugs-found-by-faults.md)
- [Attacks on the fixes of causes](attacks-on-the-causes.md)
- [Crossing calls with events](crossing-test.md)
- [Tests on crowded cores](tests-on-crowded-cores.md)
- [Each promise against a record of requests](promises-against-records.md), the same at [faa18376](promises-at-faa18376.md), [1505b09d](promises-at-1505b09d.md) and [93e5b235](promises-at-93e5b235.md), and [the outside check's verdicts](promise-checks-to-b1890f55.md)
- [Every bug since b1890f55](bug-ledger.md), [what the fixes cost](cost-since-b1890f55.md), and the [known issues](known-issues-at-b1890f55.md) and [wrong answers](known-wrong-answers.md) at that commit
- [The promises](promises-at-8b984cf8.md) and [the upgrades](upgrades-at-8b984cf8.md) at 8b984cf8, and [a storm of routine operations](routine-storm.md); [the promises at 1505b09d](promises-at-1505b09d.md)
- [Notes that were parted from their calls](cause-parted-notes.md), [what a rewound process is owed](cause-rewound-answers.md), and [rationed turns](cause-rationed-turns.md)
- [Leads that nobody has followed](leads.md)
