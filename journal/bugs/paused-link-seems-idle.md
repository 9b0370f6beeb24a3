# A pause of home ends a link that is in use

Found by a model that ran the tests on crowded cores.

## How it showed
In `a_home_paused_for_60_s_resumes_with_its_processes_alive` a guest ended by SIGPWR as home woke: "the link to n1 was idle".

## Cause
`Listener::check` noted the time if the link was in use, and a few lines later asked how old that note was. The pause fell between the two.

## Fix
A link that is in use is never idle, whatever the clock says. A search for the same shape found only a relay's wait for bytes, whose end costs no process.

## Test
`races::a_pause_of_home_as_it_checks_a_link_does_not_make_that_seem_idle`.
