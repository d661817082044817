# An import dropped the unlogged rows of a cleanly stopped server

**Found by** a model's outside test of the known issues.

**Showed** as 0 of 1,000 rows, and a sequence that began again.

**Cause.** An image took only the init fork of an unlogged relation.

**Fix.** An image stores each unlogged relation that differs from its init fork as [a clean stop](../clean-stops.md) does, with the image's LSN for
its epoch. It need not ask how the source stopped: the copy's own recovery has reset whatever went through a crash. No format changes.
Such an epoch equals its marker's end, which no compute's does, so its indexes are not taken for ones that 0.2 may have damaged.

**Later,** an import of a running server still succeeded with empty unlogged tables, and named none. No base backup or standby has those rows, and recovery empties a
crashed directory's. So such an import names the tables and stops, unless `--partial` is given. A running primary is asked which of them have rows, before the backup
so that the refusal comes early, and again after it. The copy's own catalog has the last word, since a database may take no connections.
A crashed directory's tables count if their files have pages. Of a backup or a standby all count, since nothing there says what the primary holds.
`--partial` therefore no longer implies `--logical`.

**Cost.** Those pages are uploaded and stored. Each database of a running source gets a few more connections.

**Tests.** `unlogged_rows_of_a_stopped_source_arrive_and_last_until_a_crash`, `unlogged_rows_that_cannot_come_along_stop_an_import`.
