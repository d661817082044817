# A stop that had lost unlogged rows reported success

**Found by** a model's outside tests of the review's leads and of copies.

**Seen.** `silt compute stop` succeeded, and the table was empty, if a kill overtook it, if it was repeated under its key, or if the host died. A refresh then replaced `main` by a copy without those rows.

**Cause.** Only a save that failed by itself counted as a loss. The receipt lacked it, and a host that was down or had restarted counted as a clean stop.

**Fix.** A host remembers whether each end kept the rows. When a writer's lease ends without that word, its timeline is marked. A command that meets the mark
asks the WAL: rows are lost if there is an unlogged relation, and no marker is the last record. A stop then fails once, and its receipt has that. A restore, a deletion and a
rotation have taken effect, so they succeed and say so.

| Also weighed | Why not |
|---|---|
| Ask the WAL at every stop | a stop of a sleeping branch would need storage, and fail after each `--kill` |
| Look only for an earlier marker | a table that was never saved has none |

**Cost.** One more call to the host for each clean stop. After a crash, a stop reads the sizes of all relations, and fails while storage does not answer.

**Not covered.** A drain and `silt tenant sanitize` say nothing; the branch's next stop does. A controller of 0.2 drops the mark.

**Tests.** `compute/lossy_stops`.
