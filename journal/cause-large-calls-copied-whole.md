# A runner copied large calls in one go, and was silent meanwhile

`tests/cases/silent-runner` gives a runner 1.5% of a core during a write of 250 MB. At 6ea925e its process was lost on a healthy host.

## Cause
The runner's one thread also asks for leases. It went over a write's data three times without a break: out of the body, into the encoded batch, and
once more to put the preface in front. It went over a reply's twice: out of the batch, and into the body.

## Options
| option | verdict |
|---|---|
| renew from another thread | [decided against](leases.md#what-was-guessed-wrongly): the lease would hold while the runner can do nothing |
| carry no call above some megabytes | every large read would bring its process home |
| copy and encode in pieces | [tried before](bugs/flooded-link.md#an-attempt-at-the-rest): many calls were copied at once and filled the host, and replies were no better |
| **no copies on the link, and pieces for the two that remain** | chosen |

- The link takes the data out of a large call or reply and sends it as it is, in fragments of their own, ahead of the batch that its message ends. The reader
  collects them in the buffer that the decoded message then gets (`net/src/channel.rs`). That removes three of the five passes, and as many at home.
- Packing leaves large inputs unread. The body's task reads them 2 MB at a time, and gives way in between. Meanwhile the backlog counts as full, so there is
  one such copy at a time, as before (`host/src/body/calls/large.rs`). A buffer that turns out to be partly bad sends the process home, as it did.
- A large reply is written into the body in the same pieces.

## Tests
`silent-runner`. A variant that starved the runner as a read of 250 MB had nearly arrived passed at 6ea925e too, so it was not kept, and no test shows that a reply needs its pieces.

## Cost
Seconds for one call of 200 MB on `/dev/zero` from a host, in three alternating runs in a lab on a busy machine. Only the direction means much.

| | 6ea925e | now |
|---|---|---|
| `write` | 1.30, 1.24, 1.06 | 0.69, 0.76, 0.79 |
| `readv` | 1.35, 1.31, 1.22 | 0.89, 0.82, 0.96 |

## What is left
Under `--recover` a call's digest is still taken in one go, as is a large buffer that the kernel both reads and writes. Neither was tried under starvation.
