# `silt psql -d` ran its statements on another server

**Found by** a model's outside test of the clients.

**Showed** as a `DELETE` that succeeded on the server of `PGHOST`, and left the fork alone.

**Cause.** The whole URL was in `--dbname`, and psql keeps only the last of those.

**Fix.** The place goes into the `PG*` variables, by the function that `silt run` uses. That also removes `PGHOSTADDR` and `PGSERVICE`,
which could lead `silt diff` and `silt tenant sanitize` elsewhere too.

A model's review of that fix found its mirror: `\! psql` inherited the variables, and emptied a table of the branch in place of the user's own.
So the host and the port are arguments, and their variables lead nowhere. The port took a second review. With every part as an argument, psql would ignore a database that is given without `-d`.
It also dropped a user's `PGSSLMODE`, which now stays unless the URL has its own.

**Cost.** A client that `\!` starts needs its own host and port.

**Test.** `psql_stays_on_its_branch_whatever_database_and_variables_it_is_given`.
