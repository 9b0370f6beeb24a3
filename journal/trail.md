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
