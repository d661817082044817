# An import refused two kinds of sound source

**Found by** a model's outside test of copies and of published schemas.

**Showed** as "Postgres is running there, as process 1" for a crashed container's directory, and as a syntax error for an aggregate without arguments.

**Cause.** Any process with the number in `postmaster.pid` passed for the server. `ALTER AGGREGATE` does not take the name that `pg_identify_object` gives.

**Fix.** The process must work in that directory or, where that is hidden, be called as Postgres is. The listings before and after the copy still catch a server that cannot be seen.
Aggregates are altered as routines.

**Cost.** None.

**Test.** `the_directory_of_a_crashed_container_is_imported`, `an_aggregate_without_arguments_is_imported`.
