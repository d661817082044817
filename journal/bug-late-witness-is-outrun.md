# A witness that answered late was outrun (in part open)

**Seen.** The catalog had a mark 200 records ahead of a stopped acceptor, as after a restore, and no controller ran when the acceptor went on.
It made 200 records, the controller came back, and nothing was exposed. A peer that was away was outrun in the same way.

**Cause.** A restore [left no gap in the sequence](bug-new-records-hide-a-restore.md), so the disk came to use the numbers that it lost.

**Fix, for the catalog.** Only an acceptor raises its own mark there, so one above all that it has reported is of another copy, however far this one
has come. After a report that got no answer it only asks, until a controller answers.

**Fix, for every witness.** The first batch after a stop of over 5 s jumps to the clock, as a start does, so lost marks stay in a gap. A peer keeps
the highest mark of each of the last 16 stretches between jumps, and compares them all. After a jump the acceptor asks the catalog before it reports.

**Tests.** `a_catalog_that_answers_late_exposes_a_disk_that_has_passed_its_mark` and the one after it; `a_late_peer_exposes_a_disk_that_has_made_more_records_than_it_lost`
and its two neighbors; `the_gap_of_a_long_stop_holds_no_mark_of_the_disk_and_lasts`; `the_marks_that_a_peer_has_jumped_over_survive_crashes_and_checkpoints`.
`an_answer_that_is_lost_after_a_jump_takes_no_evidence_with_it` failed with the question after a jump taken out, and
`a_catalog_that_answers_late_needs_no_gap_in_the_sequence` with its planted bug, after its 120 s of patience.

**Cost.** Protocol version 8. One more call after a report that failed, and while the catalog fails, no controller's memory gets new marks either.
One record and one call after each long stop, which also counts among the 256 starts that a disk remembers. The index's summary is longer, by a part that earlier releases ignore.

**Held.** No sound disk was given up under load: 20 long stops of all three at once, kills just after a stop, a date that was years off in one, and an upgrade.
Nor by power cuts and failed syncs around a jump: `no_crash_around_a_jump_exposes_a_sound_disk`.

**A failed attempt.** The jump alone. A peer kept only the highest mark, so the first new one that a client showed it wiped out its evidence.
That hid even a disk that had made fewer records than it lost.

**Left.** A restore that no clock shows as a long stop leaves no gap. A peer is then outrun as before, and the catalog if the first report
already reaches its mark: `a_late_peer_exposes_a_disk_whose_restore_no_clock_showed` is expected to fail. So it is if the date is behind the sequence,
and both futures make the same jump. A witness that answers late also exposes the disk late, and does not undo an election in which it has counted.

**Left to try.** Nothing that closes it: the witness is away, and the disk [must count meanwhile](bug-resumed-with-its-memory.md). One untried change would narrow it.
A number drawn from the processor for each batch would tell two futures apart without a clock, if marks carried it and the disk remembered its draws.
