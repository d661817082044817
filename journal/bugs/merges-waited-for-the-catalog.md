# Writes stopped while no controller answered

**Seen.** With the controller down, a running compute's inserts failed in the end, and then its reads.

**Cause.** An owner began a merge only after the catalog had confirmed its manifest, and ingest waits at 64 runs.

**Fix.** It merges after a confirmation that got no answer too. Only deletions need the catalog's word.

**Test.** `an_owner_merges_but_deletes_nothing_while_the_catalog_is_silent`.

**Cost.** Merged layers and old manifests stay in object storage until a controller is back.
