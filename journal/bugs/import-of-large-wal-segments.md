# A source with large WAL segments could not be imported

**Seen.** With segments of 64 MB or more, the import failed on `min_wal_size`, which the user had never set.

**Cause.** The copy's configuration was replaced, and the defaults are less than two such segments.

**Fix.** Both limits are set from the size in `pg_control`.

**Test.** `a_source_with_large_wal_segments_is_imported`.

**Cost.** None.
