# `roam ps` dropped a job whose keeper did not answer

A listing waits only 3 s for another user's keeper, so that nobody can stall it for others. That job's processes were then missing without a word, and the list looked whole.

Showing their last known rows would have the daemon keep a row for every process of every job, and would be a stale answer that looks fresh. Failing the command would let one stuck keeper
spoil every user's `roam ps`. So the reply names the jobs that still run and gave no answer, and the command says so on its error output, as `roam jobs` does for silent nodes.
The rows and the JSON are as before. `daemon::a_list_of_processes_names_the_jobs_that_it_leaves_out` checks it.
