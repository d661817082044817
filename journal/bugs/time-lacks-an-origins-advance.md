# A time lacked an origin's advance

**Found by** a model's outside test of the operator's tools.

**Seen.** A fork, a restore or an export at a time after `pg_replication_origin_advance` had the earlier progress, though a fork of the head at that time had the later.

**Cause.** The call writes no commit record, and a time meant the last commit by then.

**Fix.** A time means [the last record that was surely saved](../a-time-is-the-last-saved-record.md). The call does not flush its record, so that counts from when Postgres next writes its WAL out.

**Cost.** A time whose records a restore left behind is refused on the restored branch, even if none of them is a commit.

**Test.** `a_time_has_the_records_that_no_commit_followed`.
