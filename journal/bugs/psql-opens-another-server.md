# `silt psql -d` ran its statements on another server

**Found by** a model's outside test of the clients.

**Showed** as a `DELETE` that succeeded on the server of `PGHOST`, and left the fork alone.

**Cause.** The whole URL was in `--dbname`, and psql keeps only the last of those.

**Fix.** The place goes into the `PG*` variables, by the function that `silt run` uses. That also removes `PGHOSTADDR` and `PGSERVICE`,
which could lead `silt diff` and `silt tenant sanitize` elsewhere too. It costs nothing.

**Test.** `psql_stays_on_its_branch_whatever_database_and_variables_it_is_given`.
