# Votes used up a full acceptor's last room

**Seen.** During an outage of object storage, acceptors' file systems filled, and forks went on being made and deleted. Afterwards
no acceptor could trim, and some could not start.

**Cause.** Nothing was kept for the entries that free space. The index had the same fault: new timelines could grow it past its
ballast, and without a checkpoint no segment is released.

**Fix.** An ordinary batch may enter a segment's last quarter only if the next segment exists. If it is refused, its trims, offloads
and requests that drop WAL are written by themselves. A full disk takes no new timeline while its ballast is spent,
and the ballast gets free room before new segments do. Refusing only once the spares were used, too, came too late.

**Tests.** `a_disk_that_votes_have_filled_still_starts_and_trims`, `a_disk_that_votes_have_filled_deletes_only_what_holds_wal`,
`votes_for_new_timelines_leave_a_full_disk_room_for_a_checkpoint`.

**Cost.** A full disk refuses votes sooner. One that is stuck already has no reserve, and needs room for one segment.

That stays **open**: a start must write an entry, and `a_full_disk_that_has_no_reserve_left_still_starts` is expected to fail. A checkpoint before that entry would release any segment that holds only votes.
It was not built, since a kill between the two would keep the stamps of a batch whose sync never ended, and a time could then be answered wrongly.
