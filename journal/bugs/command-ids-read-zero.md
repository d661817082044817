# Command ids read zero after a stop

**Seen.** A model's review of the manual listed it as a bug: after any restart `cmin` and `cmax` read zero, and `pg_relation_size` can shrink.

**On stock Postgres** 15.18 and 18.6, for three rows of one transaction:

| After | `cmin` |
|---|---|
| the commit, and a clean restart | 0, 1, 2 |
| a crash | 0, 0, 0 |
| a later `DELETE` that is rolled back | 0, 0, 0 |

On 18.6 a `COPY` left 715 used pages in a file of 720, and a clean restart kept that length.

**Verdict.** After a clean stop Silt does differ, so "stock Postgres does the same" holds only for a crash. That breaks the promise that a stop keeps what a clean shutdown keeps, though little can rest on it. A command id means something only
inside its transaction, and anyone's attempt to delete the row overwrites it. The size is that of the file which the new compute has. It stays open.

**Not built.** No record has command ids, so a stop would have to save again nearly every page that transactions of several statements have written.
It would first have to read back those that were evicted, so a stop would take about as long as the load did, while logins wait.

**Test.** `a_clean_stop_keeps_command_ids` is expected to fail.
