# An import of a crashed standby lacked its latest commits

**Seen.** A standby followed a failover and crashed before its next restartpoint. The import had 1,000 of its 2,000 rows.

**Cause.** The copy lost `standby.signal`, and crash recovery stays on the timeline of `pg_control`.

**Fix.** A standby's copy goes through archive recovery from an empty archive, which follows the latest timeline in `pg_wal`.
A directory with `recovery.signal` has commits in an archive that we cannot read, and is refused.

**Tests.** `a_crashed_standby_brings_the_commits_of_its_latest_timeline`, `a_directory_that_lacks_some_of_its_data_is_refused`.

**Cost.** One more start of Postgres for a standby.
