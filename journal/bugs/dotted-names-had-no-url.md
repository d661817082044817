# Roles and databases with a dot had no working URL

**Found by** a model's outside test of clients.

**Showed.** The role `ann.lee` could not open a read-only URL. SQLAlchemy 1.4 looked for the database `shop%2Eprod`, and node-postgres failed so on `$`.

**Cause.** Such a role must name its branch in `silt.branch`, where `~LSN` was taken for a part of the name. And every driver got libpq's escapes, though SQLAlchemy before 2.1
undoes none, and node-postgres only those that `decodeURI` does.

**Fix.** The user name and `silt.branch` share one parser. No URL escapes a dot, and those two drivers get no escape that their syntax can do without.
SQLAlchemy would decode the name in `?dbname=`, but that would outrank a database that a test suite sets in the URL later.

**Left.** Their syntax has no way to write a few signs, which [the manual](../../docs/drivers.md#limits) lists.

**Tests.** `a_role_with_a_dot_opens_a_read_only_url` and `a_database_has_only_the_escapes_that_its_driver_undoes`.
