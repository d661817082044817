# A copy attached a partition that was being detached

**Found by** a model's outside test of copies, after reports on other tools.

**Showed.** After an interrupted `DETACH PARTITION ... CONCURRENTLY`, the table had 10 rows, and its copy 30.

**Cause.** `pg_dump` does not read `inhdetachpending`.

**Fix.** The copy has the state after the detach: neither the table nor its indexes are attached, and it has its foreign keys as its own. That is named.

**Other ways.** The pending state can be made only by cancelling a detach halfway.

**Cost.** `DETACH ... FINALIZE` fails on the copy, and the table needs masking rules of its own.

**Tests.** `a_pending_detach_is_finished_and_what_stays_behind_is_named`.
