# A sleeping follower missed a running writer's commits

**Found by** a model's review of the fix for [calls that filled a connection](waiting-calls-filled-a-connection.md). No release had it.

**The fault.** One acceptor was down. After five quiet seconds came 40 commits, and then the other two lost their disks. A rescue kept none, where 0.2 kept all.

**The cause.** The page server's follower slept until a call waited, and a light writer asks for no ingest in its first two minutes.

**The fix.** Twice a second, a writer that has saved more calls `ingested` on each shard, which wakes a follower but opens no timeline and starts none.
A sleeping branch still causes no call. Having each writer ask for ingest was not built: it would make page servers hold WAL that nobody reads.

**The cost.** Two small calls a second for each shard while a branch is written.

**What is left.** The first commit after a quiet time is followed after up to half a second, and not if the writer stops before that. A writer of 0.2 wakes no follower until it asks for ingest.

**Test.** `a_commit_after_a_quiet_time_reaches_the_page_server_that_followed`.
