# Damaged statistics crashed every start

**Found by** a model's outside test of pages.

**Seen.** One flipped bit in a host's file of statistics made Postgres 18 crash at each start of that branch.

**Cause.** The file had no checksum, since Postgres was thought to discard a bad one.

**Fix.** It ends with a checksum, and one that fails it is deleted.

**Cost.** The files of 0.2 fail it, so autovacuum's counters start at zero once.

**Test.** `no_file_with_a_flipped_bit_is_given_to_postgres`.
