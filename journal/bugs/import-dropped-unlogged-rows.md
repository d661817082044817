# An import dropped the unlogged rows of a cleanly stopped server

**Found by** a model's outside test of the known issues.

**Showed** as 0 of 1,000 rows, and a sequence that began again.

**Cause.** An image took only the init fork of an unlogged relation.

**Fix.** An image stores each unlogged relation that differs from its init fork as [a clean stop](../clean-stops.md) does, with the image's LSN for
its epoch. It need not ask how the source stopped: the copy's own recovery has reset whatever went through a crash. No format changes.
Such an epoch equals its marker's end, which no compute's does, so its indexes are not taken for ones that 0.2 may have damaged.

**Left.** A base backup has no unlogged rows, and neither has a fork of a running branch. Stock Postgres gives none there either.

**Cost.** Those pages are uploaded and stored.

**Test.** `unlogged_rows_of_a_stopped_source_arrive_and_last_until_a_crash`.
