# A stalled disk dated a commit too early

**Found by** a model's outside tests of the log, and a model's check of a record against the promises.

**Showed** when a disk that most acceptors share stalled for seconds. A fork at a time within the stall had a commit that returned
seconds later, although another session had not seen it after that time.

**Cause.** An append is stamped before its write and sync, and nothing recorded when those ended.

**Fix.** After a batch that took over 100 ms, the acceptor reads its clock again before it answers, and queues a rewrite of those
appends with that stamp. So the stamp is still no later than the acknowledgement, and no time has to be refused. A report of stamps waits
for such rewrites. The journal's entry for rewrites exists already, so no format changes.

A model's review of that fix killed the acceptors during the stall, so the rewrite never came, and the early stamps stood in 9 of 9 runs. Now a start
takes the stamps from a last batch that has neither a seal nor a successor. If no member keeps one, as after a power cut of all, the times after that commit
are refused until the branch's next write. The start's own time would not do, since the batch may have been acknowledged long before.

**Other ways.** A second stamp beside the first would need a new entry, an index for it, and would refuse the times between. A rewrite before
the answer would double the wait of every commit on a slow disk.

**Cost.** No wait is added to that commit. A slow batch's WAL, at most a few hundred kB, is written twice. A stamp can be 100 ms early.
If the disk is also full, the stamp stays early.

**Tests.** `wal_that_waited_for_the_disk_is_stamped_when_it_was_saved`, `an_append_loses_its_stamp_if_its_process_ends_before_its_sync_is_seen_to`.
