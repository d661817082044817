# A purge left the past of a branch that had been restored

**Found by** a model's outside test of branches.

**Showed** twice. A fork of a purged branch's child read a secret from that branch's past. And after a restore to before a load of 60 MiB, purging the keeper freed nothing.

**Cause.** A restore, a rescue or an undelete moves a branch to a new timeline. A purge dropped the history of the last one only, and the others kept their whole window.

**Fix.** `history/abandoned.rs` asks two things of an ended timeline.

- Is it still some branch's own past? If every descendant belongs to a later fork, its history goes. A purge asks before it answers, and so does each cleanup, which also finds what 0.2 left.
- What follows its last pin? Nobody can read that again, so page servers give it up and cleanup drops it. The manifest says so, in a third format: a restored catalog may
  bring the keeper back, and must get a refusal and no stale page. This part needs cluster version 6.

A time after the restore's point and before the first abandoned commit still means that point. Only the dropped pages could tell, so the row keeps that commit's LSN.

**Considered, and not built.** To check the names of all parents, as a child does of its own: that frees nothing, and a parent's fork point moves with a restore. To count the branches
that share a timeline: 0.2 would not keep the count.

**Cost.** Purging a branch that was restored, and cleaning an ended timeline, each scan the tenant's branches. A fork from the abandoned stretch keeps the window up to its own start.

**Tests.** `a_restored_branch_s_past_goes_with_the_last_branch_that_had_it`, `purging_a_restore_s_keeper_frees_what_only_it_read_and_leaves_the_shared_past`,
`an_end_that_is_given_up_is_freed_and_refused_and_all_before_it_stays`.

**A model's review of the fix** found that it dropped too much. A restore to a timeline's very start leaves the branch on no descendant of that timeline, so purging
the keeper cut the past of the branch's children. A branch now also claims what its parents claim, up to one that is purged:
`a_child_keeps_its_past_when_its_parent_is_restored_to_its_start_and_the_keeper_purged`. So a child also keeps its parent's earlier timelines through a reset, for the history window.

A second review found that [two cleanups could collide](cleanup-failed-after-a-purge.md).
