# A full acceptor stayed suspect after its machine restarted

**Seen.** An acceptor whose file system was full, and which had missed a deletion or a move, could not finish hearing its peers. It counted
for none of the timelines that it shared with them until it had room. No data was at risk.

**Cause.** It had to record what it missed before a peer counted as heard. A full disk spends its reserve only on requests that drop WAL,
so it refuses a move, and the deletion of a timeline of which it holds none.

**Fix.** What it cannot record is a debt of that one timeline, which alone stays suspect. It tries again each second.

**Tests.** `a_full_disk_can_hear_of_a_deletion_that_it_missed`, and `a_full_acceptor_that_missed_a_deletion_counts_again_after_a_reboot`.
In the simulation with snapshots, disks refuse such news half the time.

**Cost.** None.

Acceptors whose file systems are full, and which have different tails, were suspected of never electing again. They vote, and refuse only
the copy of the tail. The candidate says that the disks are full, and succeeds once a majority has room: see the transcript
`full_disks_and_a_tail`. No commit could be made before that anyway. A run on two file systems with no free byte lost nothing and
went on once the laggard had room, but until then a login failed only after 40 s, with "no answer".
