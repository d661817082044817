# Starting beside the commit

**Problem.** At a round trip of 2 ms, release 0.3 took 86 ms from the request for a run's fork to its first answer. Three chains ran one after another: the catalog's commit and
its confirmation (32 ms), the client's login with its look-up (26 ms), and the backend (23 ms). The host's start ran beside the last two. The roofline is about 35 ms: 13 round trips, a flush and a backend's 7 ms.

**Outcome.** The chains now overlap. [The controller's page](../docs/internals/controller.md#a-fork-that-is-started-as-it-is-made) has the design. It takes up three of the changes that
[an earlier attempt](the-chain-to-a-first-answer.md) left out, each with what that attempt lacked.

## What each change gains

The milliseconds are those of a prototype without safety checks, at 2 ms. **The finished code has not been timed at that distance**, since the machine was shared. The counts are of the finished code; the earlier ones in the last three rows are read from the code.

| Change | Prototype, ms | Round trips, as counted |
|---|---|---|
| The host starts Postgres beside the commit | 10 | Postgres's start, up to its first checkpoint, waits for neither the commit nor the election |
| The fork is answered before its witnesses, and its sessions wait at a gate | 18 | the answer: 6 → 3 |
| The gateway is sent the look-up | 10 | the login: 4 → 1 |
| A sleeping parent's slot is not read again | 6 | such a fork: 7 → 6 |
| A commit's reply brings the edition up to date | | a raise after another controller's: 5 requests to etcd → 2 |
| The authority is given on guessed rows | | `silt run`'s second request: 2 → 1 |

They gain only together. In the prototype, the host's half alone gained 2 ms and the client's 9, since each chain hid the other.

At a round trip of 20 ms, distance outweighs a busy machine. These are 15 runs each through `far.sh`, over three tenants and three controllers, with `psql`, TLS and test builds:

| ms: least / median / most | Release 0.3 | Now |
|---|---|---|
| The URL | 164 / 358 / 585 | 94 / 117 / 186 |
| The confirmation | the same | 161 / 212 / 258 |
| The first answer | 435 / 651 / 881 | 341 / 360 / 431 |

That is about 16 round trips. `psql` asks for TLS first and waits for a round after its query, so a forwarder needs two fewer. The round that admits a session is the one more than the roofline.

## Why four raises in ten were slow

They took 33 ms and not 11. A raise guesses the edition that its controller last saw, and every other controller raises up to twice a second, if only for acceptors' marks. A wrong guess cost a commit that
lost, a read of three rows, and then a read of the commits' traces. etcd's log of requests showed 8.7 reads of traces a run before, and 0.3 after.

Now each commit's reply carries the edition, and a commit that loses returns the rows that it compared. So the second attempt of any guessing transaction reads nothing.
The earlier attempt read the edition in a task beside each request, which nothing bounded.

## Why `silt run` needs two more round trips than the benchmark

They are TCP and TLS to the controller, which the benchmark has open. It also asks for the gateways' authority on a second connection, and waits for that. With two reads of etcd in a row,
that would now have been slower than the fork.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where do sessions wait? | In the library, before a backend's first write | **At admission:** the backend's 7 ms would follow the witnesses. **In the rounds and the commits:** that is two gates, and a third for each new way to vouch for a term. A login trigger's commit lets a greeting go with no round. **At the election:** one gate, but 5 ms more after the witnesses, and it holds no error back |
| How far does Postgres get without a lease? | To the flush of its first checkpoint | **To the end, with its WAL held back:** about 1.5 ms sooner, but autovacuum could then work, and fill the held WAL, with no term |
| How is the host told of the commit? | By the ordinary `start`, which joins the early one | A flag in `ComputeSpec`: a host of 0.3 would skip it, and be elected on a guess |
| How does the client learn of the confirmation? | From a second line of the reply | A second request would cost a raise. Only asking after a failure would not report one that no session met |
| Who confirms if the controller dies? | The host asks any other | The gateway has handed the socket over by then |
| How many logins does an offer serve? | All within a second | Only one: a run makes three at once, and the wrong one would get it. Each is as safe as a remembered login |
| Is the raise part of the fork's commit? | No | It would save 9 ms that the login hides, and make all forks conflict with each other |

## Wrong guesses

- **That the commit could compare a guessed slot**, as the prototype assumed. A guess of "no writer" can be wrong when the head is read and right again at the commit, if that writer stops cleanly in between.
  Its stop saves an asynchronous commit that the fork then lacks. The controller already remembered which heads it had settled, and a head with the same term and LSN needs no slot. So a sleeping branch's first fork still pays.
- **That a report may list a planned compute.** The answer says to stop whatever has no lease. A host now leaves such a compute out.
- **That a lost commit may kill its compute.** A commit with no answer may have been applied, and another controller may have started the compute for clients. It is only cancelled.

## What it costs

A fork whose guess was wrong wastes a spare Postgres, and so does a repeat or a name that is taken. A request starts at most two that way. Under `make promises`, whose two controllers move horizons every few seconds,
15 early starts were abandoned in three minutes. `silt_compute_early_starts_abandoned_total` counts them.

If the witnesses fall silent just after an early answer, the run's command has begun, and its first login waits up to 10 s and then fails. Before, the run failed without starting it.

## The catalog's load

etcd's log of requests gave these for each run, less those of an idle cluster, with a run every 1.5 to 2 s. A confirmed read counts twice.

| | Reads | Transactions |
|---|---|---|
| Release 0.3 | 131 | 23 |
| With the changes above, in two turns | 114, 116 | 26, 26 |

**The aim of 30 and 6 is missed.** The transactions that differ are acceptors' marks and the raises after them, which go by time. Two later changes should save 12 more reads, and were not measured:
the fork's record takes its rows from the plan, and a reclaim asks only once whether its timeline is unreachable. What was left before those, roughly:

| Part | Reads | Transactions | What would remove it |
|---|---|---|---|
| Acceptors' marks, the raises that follow them and other background commits, and the checks of each copy | 50 | 12 | They go by time, not by runs, so a busy cluster spreads them over more |
| The fork and the drop, with their two raises | 15 | 5 | one commit for a drop |
| Deleting `unconfirmed/` marks | 6 | 3 | doing it in the next raise, for which reads would wait longer |
| The announcement and its record | 12 | 1 | recording it with a later commit |
| The end of the lease, and the reclaim | 25 | 3 | reclaiming in batches |
