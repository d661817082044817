# A witness that answered late was outrun (in part open)

**Seen.** The catalog had a mark 200 records ahead of a stopped acceptor, as after a restore, and no controller ran when the acceptor went on.
It made 200 records, the controller came back, and nothing was exposed. A peer that was away was outrun in the same way.

**Cause.** A restore [left no gap in the sequence](new-records-hide-a-restore.md), so the disk came to use the numbers that it lost.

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

## A restore that no clock shows

**Seen.** In tests of the store, not in a cluster. Such a restore leaves no gap, so a peer was outrun as before. And with the date behind the
sequence, both futures made the same jump.

**Fix.** The last byte of a mark's proof is now a random *draw*, which the other seven sign. It comes from the clock's nanoseconds, since every generator's
state is in the snapshot. A process remembers the draws of its last 4 million sequences, and a genuine mark with another exposes it. Nothing is stored, so no crash can make a disk
contradict itself. A peer also keeps the last 16 marks that were replaced after a pause of 250 ms, or a client would wipe out its evidence as above.
A jump that cannot follow the date has a random length.

**Tests.** `a_late_peer_exposes_a_disk_whose_restore_no_clock_showed`, which was expected to fail, and `store/tests/futures.rs`, where two stores live the two futures.
`crashes_lose_no_vote_and_no_acknowledged_byte` now also shows the disk all its marks before each restart.

**Cost.** Protocol version 9: an older node would take the new marks for forged. Stored marks without a draw are still believed. A signature has 56 bits instead of 64.
Up to 4 MiB of memory, and 16 more marks for each peer. Each jump with the date behind puts the sequence up to 71 s further ahead of it.

**Held.** A cluster was upgraded from the release before, and took 45 faults of acceptors under load: kills of one or all, pauses of 1 s and 6 s, and ten starts with
the date ten minutes behind. No disk was given up, and none of 78,938 commits was missing. No real machine was restored.
Three more clusters, one of them upgraded, took 71 faults: long stops of two or all, also during a start and with the controller dead or stopped; dates two days
ahead; runs of starts with the date behind; full and hung disks; and power cuts of two at once. No disk was given up, and none of 225,623 commits was missing.
Reading found that [a former disk could crowd out the new one's marks](former-disk-crowds-out-marks.md).

**Left.** These only make the loss rarer. A witness that answers late exposes the disk late, and does not undo an election in which it has counted:
the witness is away, and the disk [must count meanwhile](resumed-with-its-memory.md). And a disk that has made as many records as it lost is still missed:

- if the draws are the same, 1 time in 255;
- once it has forgotten the draw, by a restart, a long stop or 4 million records. `a_late_peer_exposes_a_disk_that_has_outrun_it_and_restarted` is expected to fail;
- by a peer whose mark was replaced without a pause, or which has had 16 more pauses or a restart since it was replaced;
- by the catalog, which keeps no draws, if the first report already reaches its mark.

**Built, and left out: stored draws.** The draw went into the journal entry that raises the sequence, and a checkpoint kept the last 16,384. The expected-to-fail
test then passed, and 6,000 crash seeds and an upgrade under load gave up no sound disk. But a busy acceptor makes that many records in seconds, so the same test with
more records still failed, and any bounded number can be outrun. No test showed a commit that it saves. That did not seem worth a new stored format in every write of the journal.

**Not tried.** A longer draw, more marks at peers, and draws in the catalog would each narrow one of the other three.
None of this ends the loss, which needs only that
[no witness answers in time](resumed-with-its-memory.md#what-is-left-to-try).
