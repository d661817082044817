# A copy computed columns and constraints before the rows that they read

**Found by** a model's outside test of copies and imports.

**Showed.** A generated column whose function read another table was NULL, and such an exclusion constraint admitted a conflict.

**Cause.** Tables load side by side, and [only plain indexes](copy-indexed-before-the-rows.md) waited for all of them.

**Fix.** Exclusion constraints wait too. A table whose generated columns or checks call a function in SQL or PL/pgSQL is loaded after the others, the oldest first.

No catalog says what such a function reads. A column is still computed too early if it reads its own table or a younger one of that kind, and it differs if those rows have changed since.
`COPY` takes no value for a generated column. So both sides sum the hashes of each such column, and a difference fails the copy unless `--partial` is given.

A masked copy cannot be compared with its source, since its values are meant to differ. Nor can a partition by an enum's hash, which gets other rows.
There, once all tables are loaded, the branch compares each such column with its own expression. Computing it again would be wrong for a function that counts the earlier rows.

**Cost.** Such tables load one at a time, and each side reads them once more. That was not timed.

**Tests.** `generated_columns_and_exclusion_constraints_wait_for_the_tables_that_they_read`, `a_generated_column_that_comes_out_otherwise_stops_the_copy`,
`a_generated_column_that_is_computed_too_early_stops_a_masked_copy`.
