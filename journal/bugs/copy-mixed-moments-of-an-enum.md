# A copy had an enum from before a migration, and rows from after it

**Found by** a model's outside test of copies.

**Showed.** Two labels were swapped during a copy, and a row arrived with the other value.

**Cause.** Postgres prints a label from the present catalog, whatever the snapshot.

**Fix.** After the last row, the copy fails if a committed transaction has replaced a row of `pg_enum` that its snapshot sees.

**Other ways.** Comparing labels misses a swap that was undone. Reading the present rows takes one more connection, which a full pool lacks.

**Cost.** One query. A copy beside such a migration must be run again.

**Tests.** `labels_that_are_swapped_meanwhile_fail_the_copy`.
