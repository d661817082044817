# The disk that a moved acceptor left behind counted after a vouch

**Found by** a model's review of the fix for [an old disk that counted where it ran before](old-disk-counted-where-it-ran-before.md). Release 0.2 has it too.

**Seen.** Beside a dead peer, a killed acceptor's disk was copied elsewhere, started, and truly vouched for. Later the original started at home, while the controller and the one peer
that knew were down. A deposed compute read 1 of 21 rows, and acknowledged a commit that was lost.

**Cause.** A restart asks one member, because a run elsewhere has marked them all or spent a ticket. One that was vouched for has done neither.

**Fix.** Before it takes effect, a vouch leaves the disk's mark in the catalog and in object storage, and offers it to the running peers. One member is enough for a restart only once the catalog or
object storage has shown no such mark. Until then it needs them all.

**Not chosen.** With the catalog alone, no restart beside a dead peer would count while controllers are down.

**Cost.** A vouch fails while object storage takes no writes. A restart waits if a peer, the controllers and object storage are all away. Each start makes one more request to object storage.

**Left open.** A vouch that an acceptor of 0.2 took has left no object. That was not reproduced: three runs on a real cluster deleted the object to imitate 0.2, and resumed a paused, deposed compute.
Each time its session ended; in the last, its log shows that it had learned of the new term. A compute that is cut off, and 0.2 itself, were not tried.

**Test.** `places::a_disk_left_at_home_does_not_count_after_a_vouch_elsewhere` in the acceptor's `sockets`. The simulation has no vouch.
