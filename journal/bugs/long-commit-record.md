# A commit after millions of changes to catalogs discarded the compute

**Seen.** `select count(lo_create(0)) from generate_series(1, 3200000)` ended every session of its branch.

**Cause.** A commit record has an invalidation message for each such command, and this one passed the limit of 47 MiB on a
record. The limit bounds the memory of hosts, acceptors and page servers, so it could not just be raised.

**Fix.** No compute replays WAL, so nothing reads those messages. The host turns them into `XLOG_NOOP` records as they arrive,
until the commit fits. The commit ends where it did, and the record after it gets the new back-pointer. Both checksums are
derived from Postgres's own, so damage is still noticed.

**Tests.** `a_commit_with_millions_of_invalidations_is_stored_and_so_is_what_follows` and
`damage_among_the_dropped_messages_is_still_noticed`; with a real Postgres, `a_commit_record_over_the_limit_is_saved_and_ends_no_session`.

**Cost.** The WAL of such a commit is not byte for byte what Postgres wrote. [Other long records](large-prepare-ended-the-compute.md)
were mended later.
