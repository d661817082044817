# A sleeping follower missed a running writer's commits

**Found by** a model's review of the fix for [calls that filled a connection](waiting-calls-filled-a-connection.md). No release had it.

**The fault.** One acceptor was down. After five quiet seconds came 40 commits, and then the other two lost their disks. A rescue kept none, where 0.2 kept all.

**The cause.** The page server's follower slept until a call waited, and a light writer asks for no ingest in its first two minutes.

**The fix.** As soon as a writer has saved more, and at most twice a second, it calls `ingested` on each shard, which wakes a follower but opens no timeline and starts none.
The call outlives the compute. At first it waited for a tick of half a second, and a writer that stopped sooner made none. A sleeping branch still causes no call.
Having each writer ask for ingest was not built: it would make page servers hold WAL that nobody reads.

A writer of 0.2 makes no such call. So until the upgrade is finished, quiet followers go on polling, 256 at a time and in turns.

**The cost.** Two small calls a second for each shard while a branch is written, now also for the briefest run. No commit waits for them.

**Tests.** `a_commit_after_a_quiet_time_reaches_the_page_server_that_followed`, and the two after it.

## A follower that was cut off

A model's outside test of the core cut a page server off from the acceptors for 40 s around a commit. The follower took its failures for quiet, and slept without that commit.
It now tries again every 5 s until acceptors answer, which costs that request for each timeline that was awake in an outage.
Test: `a_follower_that_reaches_no_acceptor_does_not_sleep_through_a_commit`.
