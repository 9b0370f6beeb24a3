# The trail: starts at home fill the leased view

## The problem
A job's first start on a host asked for each of 1,700 names in turn, and had 130 libraries mapped at home first: 2,072 trips and 7 s with 1 ms of delay. Every other host waited behind it.
So `roam-bench imports --processes 96` fell from 0.76 to 0.72 when starts moved to hosts. On 63 separate machines, 650 guests slept for 25 s, and the job scored 0.48.

Yet the job's first two processes had just made that very start at home, in half a second.

## How to learn from them
| way | verdict |
|---|---|
| Fetch a whole folder at its first miss | Not built. It needs no first process, but fetches what nobody reads, and does not help with folders of libraries. |
| Remember a program's names from earlier jobs | Not built. It does nothing for a first job, and keeps state. |
| Stop the first processes at every call | Not built. 9,000 stops would slow them, and touch the code that keeps blocking calls exact. |
| A BPF program at `sys_enter` copies their paths into a ring | **Chosen.** Nothing stops, and what it yields is only a forecast, so it cannot cause a wrong answer. Every call on home pays for a dozen comparisons meanwhile. |

Recording begins when a second process of one program is born, and so misses about the first 20 names. A name joins the trail when two processes have used it, which keeps each one's own input out.
The keeper looks the trail up with a guest's rights, as if that had asked.

The keeper also names a library's copy by itself now, from the file that it holds. That alone takes the first start of a job with `--on`, which has no trail, from 2,077 trips to 1,832. It also removed the code by which siblings waited for one mapping.

## Few starts stay at home
The view and the libraries are about 110 MB, and a started process 13 MB. So a kind's starts go to hosts only once it has more than eight processes at a time.
The guesses of [heavy starts](heavy-starts.md) remain for those few, and for starts that hosts cannot serve.

## Results
`roam-bench imports --processes 96` on a quiet machine, three jobs. Hosts still got the trail's pieces only by asking, and 6ea925e was not run beside it.

| | efficiency | 90% of cores at work after, s | keeper for each process, ms | MB out for each |
|---|---|---|---|---|
| 6ea925e, from the docs | 0.75, at worst 0.70 | 11.8 | 248 | 14.9 |
| with the trail | 0.748, 0.727, 0.762 | 5.4 to 6.6 | 124 to 136 | 4.7 to 5.0 |
| the same, and no starts side by side at home after 2 s | 0.700, 0.703, 0.801 | | | 1.6 to 2.0 |

**The aim of 0.95 is missed.** Of the cores' time, 7% went to roam, 10% to the job's start and to waiting for home, and 4 to 8% to the last wave.
A start's 8,500 calls cost a host 0.4 s more than the 0.4 s that it takes natively, nearly all in switches to the runner. So for scripts of 4 s about 0.9 is the most that can be had until those are answered inside the process.

The waiting came in four or five stages, each a few pieces and then their libraries. So a host now gets every piece unasked. One host then had the last 80 MB in 1.1 s, where all had taken 3.2 s (one run each, on a busy machine). The whole job has not been timed since.

With 32 hosts of a quarter core and 2 ms, each asked 16 to 28 questions. Some pieces took 1 to 5 s to come from a feeder that was itself fetching libraries; the cause was not found.
Each of a host's 75 pieces and libraries still takes a question to home and a new connection, though up to six go side by side.

Later starts under `--on`, with the shell's calls, on a busy machine:

| | trips | the job's first | what most are for |
|---|---|---|---|
| numpy and scipy | 94 | 1,825 | signals and standard streams |
| numba, pandas and h5py | 258 | 3,344 | not looked at |
| `Rscript -e 1` | 1,523 | 1,903 | probably its wrapper's 22 programs |
| PyROOT | 2,847 | 10,032 | its helper processes |
