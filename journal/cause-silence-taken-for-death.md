# An outage of home's was taken for the death of every host

## The problem
Under `--recover`, ten seconds without home's link cost far more than time:

| seen | cause |
|---|---|
| every process with a later image died, so every one older than ten minutes | a copy of an image belonged to a link, on both sides. With the link it was gone |
| the third outage killed all that were away | each silence counted as a host that the process had brought down |
| after a longer outage, replays had not ended 70 s later | they had begun at home. There a replay is a guest, and gets only what the job's own processes leave. Placement took it for one of those, running well, and gave the hosts to work that had not started |

Home cannot tell a dead host from an unreachable one at the time. The first two took the worse guess, for good.

## Options
**Who keeps an image.** A third copy at home would need no waiting, but would send every image over the link that is the bottleneck. So images stay on hosts, and belong to the runner instead of the link.
A runner whose link ended in silence stays for an hour longer if it has any. Each new link begins with the list of those that home still wants; the host drops the others and names those that it lacks.
A replay waits until a holder is in reach, or all have said no.

**What is a strike.**

| rule | verdict |
|---|---|
| none if all of the job's links fell silent together | a job with one host could never get a strike, and an outage that cuts off only some hosts would still count |
| none if the same runner answers afterwards | a runner without images ends soon after its link, so a long outage would count |
| none if the same daemon answers afterwards | chosen. Each daemon draws a number as it starts, and each link reports it |

A silence that is not yet explained counts only once home has been in touch with another node for 10 s. So a process that does bring hosts down for good is still stopped at the third, and an outage that comes after two real losses is survived.
A daemon that is restarted during the outage makes it count. A host that is paused no longer does.

**Replays at home.** Waiting for the hosts instead would never end if they are all off. Giving the replay home's own priority would put a whole job's replays on one machine.
So it still begins at home, measures its own speed every 2 s, and begins again on a host by the rule that placement's moves already use. While there is no host, it still gets only what is left at home.

## Result
In the lab, one run each. Replays of 6 s of computing, beside 28 other processes, were over 9 s after the outage.

## Cost
One message each way on a new link, under `--recover` only. After a crash of home, its images stay on the hosts' disks for up to 70 minutes, and those runners delay an upgrade to another protocol for as long.
A process whose host and both holders are switched off is listed as recovering for 70 minutes instead of ending at once. Home asks for a silent host every few seconds while a process has a question for it.

The work since the image is still done again, although the old bodies are there, frozen.

## Tests
`tests/cases/home-outage-kills-recoverable`, `three-outages-kill` and `replays-stuck-at-home`. The first two also check the other side: a process ends if its holders come back empty, and at the third real loss.

## What others see meanwhile
While a host was silent or a replay went on, `stat` and `status` under `/proc` showed the job's other processes the deputy's memory: 0 MB for a process of 100.
The replay's own sizes would be those of the past, and making the reader wait would hold up a parent that only watches. So they now show the sizes in the lost body's last report
(`tests/cases/replay-shows-memory`). The report has only the total and the resident size, so the lines that divide those up are estimates.
