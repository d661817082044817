# One quorum round for a pipeline

**The problem.** The benchmark's primary sends `BEGIN` and six statements at once, each with its own `Sync`. A statement after the first [needs a round of its own](one-round-for-each-request.md),
and Postgres began the next only when that was over. So a transaction waited for six rounds in turn, and held its row locks meanwhile. [Overlapping commits](overlapping-commits.md) hardly helped it.

**Options.** Records a second under `scripts/far.sh`, where the primary aims at 20,000. Each is one short turn on a machine that was overloaded, by an amount that varied.

| | Writers | Records a second | |
|---|---|---|---|
| A round for each statement, in turn | 8 | 9,676 | |
| No rounds at all | 8 | 20,400 | unsafe |
| Requests that arrived together share the first one's round | 8 | 20,134 | the only figure from a release build |
| **Hold the replies, and ask once after the last** | 32 | 19,067; 14,674; 9,605 | with median commits of 6.1, 7.3 and 10.6 ms |

So holding has not yet been seen to reach the goal. In its second turn, all nodes and Postgres together used up to 2.4 cores.

Sharing the first round is shorter, and that round runs beside the work. But a deposed compute could then finish a whole pipeline, where the fault model allows one statement.
It is in [`one-round-for-a-pipeline-shared.patch`](one-round-for-a-pipeline-shared.patch). Holding changes no rule: every reply still leaves after a round that was asked for no earlier than before.

**A long statement must not keep earlier replies back.** One that sleeps passes through `epoll_wait`, which sends them. One that only computes never calls the library, and the library has no thread.
A signal handler could not safely ask for a round or encrypt. So a timeout of Postgres's only brings forward its check that the client is still there, which runs where cancels do, and calls `epoll_wait`.
In a session that sets `client_connection_check_interval` to zero, nothing is held. Nor is anything held before a `Terminate`, after which Postgres would exit without another call.

**Cost.** The one round comes after the work. An early reply can be 10 ms late, or longer while the next statement waits for a commit or a lightweight lock.

**Tests.** `compute/pipelines` counts one round for ten requests, where there were ten. `compute/thaws` has pipelines on a deposed compute.
