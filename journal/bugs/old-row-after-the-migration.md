# One late write by an old controller stopped every login for good

**Seen.** On etcd, a controller of `76ae5b6` was paused, another was upgraded, and the first was woken. It exited as intended. But in two runs of three it first
put a row that depends on no read, in the old format. From then on every connection failed with "a last-comparison row is from an earlier release".
No restart helped, since the migration was recorded as finished. Tasks and audit entries are put in the same way.

**Options.** No wait is long enough for a paused process. A pass over the catalog at every start costs time in proportion to its size, and still needs a restart.
So a row in the old format is converted when it is read. That is sound: a transaction that read a converted row has failed, so the write is as valid as one just before the migration.

**Cost.** None for other rows. A backup from before the upgrade that is restored under running controllers no longer fails as unreadable.
The rollback guard stops them, as for any old copy.

**Test.** `rows_that_an_old_controller_writes_after_the_migration_are_read`.
