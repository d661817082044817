# A restore that another had overtaken kept writing to the catalog

**Seen** by reading, and in a test that takes the catalog from a restore at each of its steps. The rows of a snapshot were written only while the restore's marker stood,
but the acceptance of an old catalog did not look at it. So the first of two restores could record the loss as accepted over rows that the second had just written afresh.
The second would then find the catalog current, report no loss, and leave generations to be given out twice.

A snapshot was also judged by the edition in its name. One of a lost catalog that had counted further than its successor was written in full, and only then refused,
with advice for another command.

**Fix.** A restore migrates and accepts the snapshot in a catalog in memory, and then writes the result under its marker. The rollback guard alone decides whether consent is needed.
A check of the marker in every transaction was not tried: a migration's batches already read as many keys as etcd allows.

**Cost.** The restore holds the rows in memory about three times over. The acceptance no longer makes a transaction in etcd for each timeline.

**Tests.** `a_restore_that_another_overtakes_at_any_step_writes_nothing_more` and the next in `controller/src/tests/snapshots.rs`.
