# A lost catalog took the commits of later branches with it

**Found by** a model's review of the known limits. With the embedded catalog, one lost disk was enough.

**Problem.** Branches and tenants that were made after the last snapshot could not be reached, though their WAL and layers were all there. So it was with commits after a reset or a restore.

**Cause.** Only the catalog knew a timeline's tenant, parent and start.

**Fix.** The object of a timeline's first members, which was put anyway, now ends with the rows that the branch needs. Accepting a loss adopts those that the catalog lacks.
Silt 0.2 passes over those bytes, and deletes the object with the timeline, so this needs no cluster version. A second object would have needed one, and a log of all changes would make each wait for a put.

**Cost.** Five reads of the catalog, side by side, before that put. Accepting a loss lists those objects. A branch that was deleted but not yet reclaimed comes back too, and takes no writes.

**Test.** `branches_and_tenants_that_were_made_after_the_backup_keep_their_commits`

## In an outage of object storage

**Problem.** A branch takes commits although its put has failed, and only its next wake or upload tried again. Its acceptors had the WAL, but not its parent's id.

**Fix.** If the put fails, or takes 250 ms, the controller gives the object to the timeline's acceptors. The leader asks each acceptor for such objects every 2 s, puts them, and releases them.
No acceptor runs when a loss is accepted, so an object from a lost catalog is adopted when it turns up, for as long as deletions are held.

A model's review found two holes in that. An acceptor that had been away brought back a purged branch, and the state before a reset kept the name although its WAL was deleted.
So the leader now asks whether a timeline's WAL is gone: such a record is dropped, and such a holder gives way. The test is in `control_plane/held_records.rs`.

**Cost.** In an outage, each first writer makes three acceptors write a file. No request waits for that.

**Left.** The catalog may be lost within those 250 ms, or the controller may die in them and the catalog be lost before the branch's next wake, upload or snapshot.
To close that, every first login would have to wait for a put, or for a file on two acceptors; that was not built.
A copy over SQL that ends in an outage comes back only as the branch that it was loaded in. Forks and imports of files that never had a writer are not adopted.

**Tests.** `branches_that_were_first_written_in_an_outage_of_object_storage_keep_their_commits`. `so_does_a_branch_whose_controller_died_as_it_was_first_written` is expected to fail.
