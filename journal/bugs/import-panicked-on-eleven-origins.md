# An import panicked on eleven replication origins

**Found by** a model's outside test of copies.

**Showed** as "PANIC: could not find free replication state".

**Cause.** The copy ran with Postgres's default of ten.

**Fix.** It has room for all 65,535. To delete the origins' file would not do, since WAL advances them too.

**Cost.** More shared memory at each start of the copy's Postgres. Not measured.

**Test.** `a_source_with_eleven_replication_origins_is_imported`.
