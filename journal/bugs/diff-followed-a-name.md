# `silt diff` connected wherever a fork told it to

**Seen.** A fork made a database called ` host=…`. `silt diff` connected there, and sent a password from `~/.pgpass`.

**Cause.** `pg_dumpall --database` takes a name with `=` in it for a connection string.

**Fix.** It is given a quoted `dbname=`.

**Test.** `diff_takes_no_databases_name_for_a_connection_string`.

**Cost.** None.
