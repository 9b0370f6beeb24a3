# The page of metrics named users

## How it showed
`roam_user_cpu_seconds_total` gave each user's name and CPU time to whoever reached the page, where docs/security.md promises that it names no user.

## Cause
The series was added for administrators, on a page that asks for no password.

## Fix
It is shown only if the administrator sets `metrics_by_user`. A number in the place of the name would have told the same to anyone who can look it up.

## Test
`usage::the_metrics_name_no_user_by_default` in `tests/suite/administration`. The test of the series now turns the setting on first, and checks all that it did.

## Cost
A site that charts its users' core-hours has to add the setting.

## Attacks
The new test fails with the older program. A second reader found the changed test as strict as before: it only sets the option first.
