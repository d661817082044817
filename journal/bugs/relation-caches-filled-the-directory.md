# Using thousands of databases failed connections

**Seen.** With a compute's directory nearly full, as after about 13,000 databases have been used, each connection to another one
ended with "could not write init file".

**Cause.** A database's first session writes `pg_internal.init`, of about 150 KiB, and that directory has 2 GiB.

**Fix.** Once less than 1 GiB is free, the library drops what is written. The rename then fails, which Postgres ignores. Failing the
`fopen` instead would have sent each client a warning.

**Test.** `a_database_that_is_used_takes_none_of_the_directorys_last_room`, with a lowered limit.

**Cost.** Each session of a database without that file reads the catalogs instead.
