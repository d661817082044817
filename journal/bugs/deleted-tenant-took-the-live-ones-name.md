# A restore gave a live tenant's name to a deleted one

**Found by** a model's review of the fix for [later branches](lost-catalog-lost-later-branches.md).

**Problem.** A tenant was made, deleted and made again after the snapshot. The deleted one came back under the name, and took writes.

**Cause.** The first tenant to be adopted got the name.

**First fix.** The newest got it, as with branches. That was wrong if an older one had been undeleted, or if the newest had had no writer, and so no record.

**Fix.** A task notes in object storage that a tenant is deleted, or a branch whose timeline is still read, and an undelete has it take the note back. A restore brings such a tenant back as deleted,
and such a branch as `NAME-recovered-ID`. The notes lie in folders that every release removes with the tenant or timeline, and the tasks are of existing kinds, so this needs no cluster version.

**Not chosen.** Rewriting the record could bring it back after a reclaim. Waiting for the put would stop deletions while object storage is down.

**Cost.** In the background, a get and a put or deletion whenever a timeline that has ended loses a fork.

**Left.** The note follows within about a second, if object storage is up and no controller of an earlier release takes the task. Until then, a restore undoes the deletion or undelete like any other change.

**Tests.** `the_newest_tenant_of_a_name_gets_it_back`, `what_was_deleted_since_the_backup_takes_no_name_from_what_was_undeleted`
