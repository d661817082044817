# A purge and an undelete both succeeded, and the data lived

**Showed** when the two were sent at once, for a branch or a tenant.

**Cause.** The purge listed the deleted rows outside any transaction, and took one that had gone since for purged.

**Fix.** The purging transaction reads the live name and each listed row. If the name is taken, the request starts again and
deletes what has it. It costs nothing.

**Test.** `nothing_outlives_a_purge_that_races_an_undelete`.
