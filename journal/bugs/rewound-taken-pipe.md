# A rewinding missed another's use of its pipes

**Found by** the model that mended [rewound-reached-pipe](rewound-reached-pipe.md).

**How it showed.** Another process took a pipe or an event counter by `pidfd_getfd`, used it and left. A rewinding dropped what that had written, or repeated what it had read.

**Cause.** Home looked for other holders, and cannot find them all.

**Fix.** It also keeps a sum of what the process writes into those channels, less what it reads. If that is not what they hold at the rewinding, the process ends by SIGPWR.

**Cost.** A pass over each such call's bytes, which was not timed.

**Test.** `tests/cases/rewound-taken-pipe`. [rewound-returned-token](rewound-returned-token.md) is left.
