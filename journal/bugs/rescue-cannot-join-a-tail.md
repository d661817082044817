# A rescue dropped a tail that it could not join

**Seen.** A tenant kept one second of history. The survivor had an acknowledged commit beyond the uploaded WAL, but its commit
position was before the horizon, and the rescue dropped it. So it did while a branch's clock was behind.

**Cause.** Nothing stored could show that the survivor's WAL and the saved WAL are one. So the tail went on a fork at the
survivor's commit position, where the pages were gone, and was judged by the times of commits.

**Fix.** Ingest stores a *fingerprint* with each record: a checksum of the last commit record and all since. If the survivor's
WAL gives the same one at the end of the saved WAL, the fork starts there. To compute it takes a commit within the tail, or else
the fingerprint at the tail's start. So while a member is silent or behind, the horizon does not pass the last uploaded commit.
Nor does it while one has WAL to upload, since a power cut takes a commit position back to that of the last append.
Two WALs share a fingerprint by chance once in 2^32, as a torn record passes Postgres's own checksum.

A checksum from the timeline's start would not do, since the survivor has trimmed that WAL. Nor would terms: histories forget them,
and the archive has none.

**Tests.** `a_rescue_keeps_a_tail_that_begins_before_the_history_window`, `a_rescue_keeps_an_old_tail_of_which_no_commit_was_uploaded`,
`a_rescue_joins_no_deposed_writer_s_tail_that_begins_before_the_history_window`, `a_commit_position_is_not_relied_on_while_there_is_wal_to_upload`, and those in `tail/tests.rs`.

**Cost.** Five more bytes for each record in layers, and a poll of the members whenever the horizon rises. WAL that an earlier release
ingested has no fingerprint, so it is [judged as before](rescue-misjudges-a-tail.md) until the branch's next commit is ingested.
