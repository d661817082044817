# An old copy of the catalog could pass for current

**Seen.** Only from reading. A copy passes if object storage was down since it was made, or it lacks only the last half
second. A put of an edition that S3 delivered late could also lower the number. Such a copy skipped the search for
[first writers](bug-old-catalog-empties-a-fork.md) and [new acceptors](bug-old-catalog-reuses-generations.md).

**Cause.** The edition is copied after a change, into one object for each controller.

**Fix.** Each edition is an object of its own, so none is overwritten. And no commit depends on it any more: a timeline
counts as unwritten only if object storage has no first members for it, and a change of members begins only once a quorum
has been asked for a newer membership. Either finding puts the timeline in doubt.

**Tests.** `a_put_that_lands_late_does_not_let_an_old_catalog_pass`, and the second half of two tests in
`control_plane/old_catalog.rs`.

**Cost.** A GET before an unwritten branch is woken or forked, and a poll before each move.

**Not mended.** Such a copy still passes, and silently undoes the catalog's own changes of that time
(`a_copy_that_lacks_only_the_last_change_is_refused` is expected to fail). To refuse it, every
request would have to wait for object storage, and fail with it. Nor can the poll see a change that the lost catalog began
and abandoned without reaching a majority.
