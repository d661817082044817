# A copy computed values under other settings than its source

**Found by** a model's outside test of copies.

**Showed.** Materialized views, indexes and generated columns had the days of UTC, another text search, or the `=` of `text` for `citext`.

**Cause.** The loading sessions had Silt's defaults and an empty search path. The database's settings came last, and the server's never.

**Fix.** The settings that change values are read once, in the snapshot. Each transaction that loads rows, builds an index, refreshes a view or analyzes has them,
and the server's become the database's. From 17 on Postgres builds indexes with a fixed path, so [an index's functions get the source's](copy-indexed-before-the-rows.md).
If the reading role hides a setting of the server with its own, that is named.

**Other ways.** Settings for whole sessions would misread definitions, which need an empty path. A role's own settings are not used: nothing says which role wrote a row.
While rows and definitions are read, `array_nulls`, `xmloption` and `lc_monetary` stay as the text was written.

**Cost.** Four round trips to the source, and a longer transaction for each range of rows. None of it was timed.

**Tests.** `values_are_computed_under_the_settings_of_the_source`, `functions_of_indexes_and_columns_find_what_they_found_in_the_source`, `sources_made_from_a_seed_answer_each_role_as_their_copies_do`.
