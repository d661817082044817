# A truncation of transaction status filled the host's cache with zeros

**Seen.** Once `VACUUM` had truncated `pg_xact` or `pg_multixact`, the branch's next start filled 70% of the host's page cache.

**Cause.** A fill fetches the keys that have changed, except erasures, which it knew by their reaching the last block. Those of
an SLRU end earlier, so it fetched up to four billion absent pages.

**Fix.** An SLRU is erased by whole segments, so a fill takes only its ranges that are shorter than one. That also covers the
erasures that are already stored, and those before the live segments or between them.

**Test.** `no_truncation_of_an_slru_is_taken_for_written_pages`.

**Cost.** After a million transactions with no start, the new pages of `pg_xact` are read on demand.
