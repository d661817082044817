# Any fork's URL read password hashes and user mappings

**Found by** a model's outside test of access.

**Showed** after `GRANT pg_read_all_data TO app`, on every version.

**Cause.** That role covers the catalogs, and `app` may grant it.

**Fix.** The preloaded library refuses its ordinary members the columns that may hold a password: in three catalogs, two views of them, `pg_statistic`, and their TOAST tables.
`pg_stats` and the planner would still hand out samples. So an ordinary login's scans of `pg_statistic` pass over those catalogs, and the planner gets no statistics of them.
Nothing stored changes, so this holds for every tenant and every past state, once its host is upgraded.

**Other ways.** Marking the role as a superuser, as `pg_write_all_data` is, fails every migration that makes a read-only role. No `REVOKE` takes anything from it.
Deleting the samples would not reach a read-only URL.

**Cost.** A lookup in a cache or two for each relation of a statement, which was not timed. The library knows five more offsets in Postgres's structures.
`pg_dumpall` needs `--no-role-passwords`. A role with `USAGE` on a server still sees its own mapping in `pg_user_mappings`, from which `pg_dump` reads it.

**Test.** `a_reader_of_all_data_reads_no_password`.
