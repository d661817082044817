# An import applied what its standby held back

**Found by** a model's outside test of copies.

**Showed** as 0 rows from a delayed standby that showed 100.

**Cause.** A base backup streams all the WAL that the standby has received, and the copy replayed it all.

**Fix.** After the backup the import asks how far the standby has applied, and recovers to there. Postgres fails if the WAL ends first, and is then run again without a target.
The backup's consistent point was not taken, since it follows flushed pages and can lie before a commit that the standby already showed.

**Left.** A stopped standby's directory is recovered to its end, as a promotion would. No file says how far it had applied.

**Cost.** One query, and often a second recovery of the copy.

**Test.** `a_running_standby_arrives_with_what_it_has_applied_and_no_more`.
