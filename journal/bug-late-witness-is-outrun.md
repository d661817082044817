# A witness that answered late was outrun (in part open)

**Seen.** The catalog had a mark 200 records ahead of a stopped acceptor, as after a restore, and no controller ran when the acceptor went on.
It made 200 records, the controller came back, and nothing was exposed. A peer that is away is outrun in the same way.

**Cause.** A restore [leaves no gap in the sequence](bug-new-records-hide-a-restore.md), so the disk comes to use the numbers that it lost.

**Fix, for the catalog.** Only an acceptor raises its own mark there, so one above all that it has reported is of another copy, however far this one
has come. After a report that got no answer it only asks, until a controller answers.

**Test.** `a_catalog_that_answers_late_exposes_a_disk_that_has_passed_its_mark`.

**Cost.** One more call after a report that failed.

**Failed, for peers.** The first batch after a long stop jumped to the clock, as a start does. But a peer keeps only the highest mark, so the first new one that
a client showed it wiped out its evidence. That hid even a disk that had made fewer records than it lost:
`a_late_peer_exposes_a_disk_that_has_made_fewer_records_than_it_lost` failed. Peers would also have to keep the marks that a jump replaces, which has not been tried.

**Left.** A late peer: `a_late_peer_exposes_a_disk_that_has_made_more_records_than_it_lost` is expected to fail. The catalog too is outrun
if the first report after the restore already reaches its mark.
