# A rewound process ended because a log that it tested for had grown

Found by a model testing the fix of [rewound-other-status](rewound-other-status.md), which caused it.

**How it showed.** A process that only asked whether a file exists ended by SIGPWR after an append, even its own child's.

**Cause.** Each length stayed owed until the process had asked as often again, however much later.

**Fix.** Lengths are compared once, at the rewinding, and only those that are out of date then stay owed. Of a file that the first run saw grow, the latest counts.

**Test.** `tests/cases/rewound-beside-growing-log`.

**What is left.** A file that grew before the rewinding still ends the process: `tests/cases/rewound-after-log-grew` is expected to fail. Its calls are those of `rewound-other-status`, and nothing shows whether a program uses the length.
Giving the old length again would satisfy both, and was rejected: a second run that polls less often could see a writer's flag and then a length from before it, as no native run does.
