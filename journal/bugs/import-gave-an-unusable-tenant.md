# An import succeeded, and its tables could not be used

**Found by** a model's outside test of copies.

**Showed** as "could not create locale" at a look-up, and "permission denied for tablespace" for a new partition.

**Cause.** Only a database's own locale was tried. Nothing was granted on a superuser's tablespaces.

**Fix.** The import compares two strings under each collation on which something depends, in each open database. It grants `CREATE` on those tablespaces to `app` and to the superusers' heirs.

**Cost.** One more statement for each database.

**Test.** `a_column_whose_locale_is_missing_is_refused`, `app_may_create_in_a_superusers_tablespace`.
