# An old copy of the catalog could pass for current

**Seen.** A copy passed if object storage was down since it was made, or it lacked only the last half second. It undid confirmed
changes, such as a fork or a revocation, without a word, and skipped the search for [first writers](old-catalog-empties-a-fork.md)
and [new acceptors](old-catalog-reuses-generations.md). A put of an edition that S3 delivered late could also lower the number.

**Cause.** The edition was copied after the answer, into one object for each controller. A running controller never read the others'.

**Fix.** Each edition is an object of its own, so none is overwritten. The API answers a change only after a raise that began
once the request was done, even if it wrote nothing: it may repeat one whose controller died. A timeline's first writer waits
likewise. Each raise first lists the copies, so a catalog that went back under a running controller cannot catch up with them.

A copy that passes may still lack the controllers' own work. So a timeline counts as unwritten only if object storage has no first
members for it, and a change of members begins only once a quorum has been asked for a newer membership.

Acceptors as a second witness, for outages of object storage, were not built. A starting controller cannot know that they were used, so
it would always have to wait for a majority of them, and read-only URLs and rescues must work without one.

**Tests.** `a_copy_that_lacks_only_the_last_change_is_refused` and the rest of `controller/src/tests/confirmations.rs`,
`with_object_storage_down_branches_wake_and_commit_and_no_change_is_confirmed`, `a_put_that_lands_late_does_not_let_an_old_catalog_pass`,
and the second half of two tests in `control_plane/old_catalog.rs`.

**Cost.** A listing, a commit and a put for each change and each first writer, shared by those that wait together. While object storage
is down a change takes effect, but is answered as `unavailable`. A listing every 5 s, a GET before an unwritten branch is woken or
forked, and a poll before each move.
