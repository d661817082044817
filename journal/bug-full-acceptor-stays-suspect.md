# A full acceptor stays suspect after its machine restarts

**Seen.** An acceptor whose file system is full, and which missed a deletion or a move, cannot finish hearing its peers. It counts
for none of the timelines that it shares with them until it has room. No data is at risk.

**Cause.** It must record what it missed before a peer counts as heard. A full disk spends its reserve only on requests that drop WAL,
so it refuses a move, and the deletion of a timeline of which it holds none.

**Fix.** None has been tried.

**Test.** `a_full_disk_can_hear_of_a_deletion_that_it_missed` is expected to fail. It shows the store's refusal, for a deletion;
that the peer then stays unheard follows from `Duties::hear`.
