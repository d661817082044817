# A lost catalog took the commits of later branches with it

**Found by** a model's review of the known limits. With the embedded catalog, one lost disk was enough.

**Problem.** Branches and tenants that were made after the last snapshot could not be reached, though their WAL and layers were all there. So it was with commits after a reset or a restore.

**Cause.** Only the catalog knew a timeline's tenant, parent and start.

**Fix.** The object of a timeline's first members, which was put anyway, now ends with the rows that the branch needs. Accepting a loss adopts those that the catalog lacks.
Silt 0.2 passes over those bytes, and deletes the object with the timeline, so this needs no cluster version. A second object would have needed one, and a log of all changes would make each wait for a put.

**Cost.** Five reads of the catalog, side by side, before that put. Accepting a loss lists those objects. A branch that was deleted but not yet reclaimed comes back too, and takes no writes.

**Left.** A branch whose put has not landed, as in an outage of object storage, is not adopted, and nor are its forks. Its acceptors have the WAL, but not its parent's id; storing the record on them is the fix to try.
Forks and imports of files that never had a writer are not adopted either.

**Test.** `branches_and_tenants_that_were_made_after_the_backup_keep_their_commits`
