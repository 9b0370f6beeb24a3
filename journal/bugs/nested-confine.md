# Confinement or a list of hosts was dropped without a word

## How it showed
Where `/proc` has `hidepid`, `roam run --confine` inside a job ran its command unconfined. So did `ROAM_CONFINE=. roam run` inside any job. A `$ROAM_HOSTS` that was not UTF-8, or only commas,
meant all hosts, and so did a group called `all`. `confine = [""]` and `["/"]` passed `roam daemon --check`, and then let no job start.

## Cause
The flags were checked only where `roam run` could itself see that it was in a job, and not when the daemon told it. The variables and settings were not checked at all.

## Fix
Both ways of learning that it is in a job lead to one check. A default that the job began with is inherited by every inner `roam run`, and has been honoured, so the outer one notes
its value and only another value is refused. Bad variables and settings are errors that name themselves.

## Test
`tests/cases/nested-confine`, `security::confinement::confinement_has_defaults...` and `administration::errors::a_bad_setting_is_named`.

## Cost
A job that begins with `$ROAM_CONFINE` or `$ROAM_HOSTS` has one more variable for each. A daemon does not start with such a bad setting.

## Attacks
`$ROAM_CONFINE` set inside a job is refused (tried without `hidepid`). Nothing was found.
