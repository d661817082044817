# A partitioned table's exclusion constraint stopped a copy

**Found by** a model's review of the fixes for copies.

**Showed** on Postgres 17, as "cannot attach index".

**Cause.** `pg_dump` makes each partition's constraint by itself and attaches its index. Postgres 17 takes no two such indexes for alike.

**Fix.** The constraint is made on the topmost table, for all partitions at once. Their indexes then get the source's names.

**Cost.** They are built one after another, with the topmost one's storage parameters.

**Test.** `a_partitioned_tables_exclusion_constraint_comes_along_on_17`.

**A fault of this fix.** A model's outside test of it found that the partitions' entries took their `CLUSTER ON` and storage parameters with them.
Both are now set after the build. An index of a partition that is itself partitioned keeps the topmost one's parameters, since Postgres cannot alter those.
