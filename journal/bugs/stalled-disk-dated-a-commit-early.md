# A stalled disk dated a commit too early

**Found by** a model's outside tests of the log, and a model's check of a record against the promises.

**Showed** when a disk that most acceptors share stalled for seconds. A fork at a time within the stall had a commit that returned
seconds later, although another session had not seen it after that time.

**Cause.** An append is stamped before its write and sync, and nothing recorded when those ended.

**Fix.** After a batch that took over 100 ms, the acceptor reads its clock again before it answers, and queues a rewrite of those
appends with that stamp. So the stamp is still no later than the acknowledgement, and no time has to be refused. A report of stamps waits
for such rewrites. The journal's entry for rewrites exists already, so no format changes.

**Other ways.** A second stamp beside the first would need a new entry, an index for it, and would refuse the times between. A rewrite before
the answer would double the wait of every commit on a slow disk.

**Cost.** No wait is added to that commit. A slow batch's WAL, at most a few hundred kB, is written twice. A stamp can be 100 ms early.
If the acceptor is killed or its disk is full before the rewrite, its stamp stays early; the other members' then decide.

**Test.** `wal_that_waited_for_the_disk_is_stamped_when_it_was_saved`.
