# `silt diff` failed on another role's table

**Found by** a model's outside test of branches.

**Showed** as "permission denied for table", where migrations ran under a role of their own.

**Cause.** `pg_dump` runs as `app`, and locks every table, which takes the right to read it.

**Fix.** If a lock fails, both sides are dumped again through the relay that copies use, which leaves the locks out. To dump as `admin` would take an operator's token.

**Cost.** Such a dump does not hold off a migration that runs meanwhile.

**Test.** `a_table_that_app_may_not_read_is_compared`.
