# A cancel failed a commit that had taken effect

**Seen.** In an attack on [the fix for cancels](wait-for-storage-ignored-cancel.md). With page servers silent for a
second, a cancel of the `COMMIT` of a `DROP TABLE` ended the compute with a PANIC. After `COMMIT PREPARED` the client got an
error, and the transaction's locks stayed until the compute stopped. A read timeout did the same. It needs a branch with
more than 8,192 relation forks, or one whose host has not listed them yet.

**Cause.** Postgres first looks for a dropped table's files after the commit, outside any critical section. The library then
asks for a listing, and gave that up although Postgres was holding off interrupts.

**Fix.** While Postgres holds off interrupts, a listing is not abandoned. If it fails, the compute is discarded.

**Tests.** `a_cancel_fails_no_commit_that_has_taken_effect`, the same for a prepared transaction, and
`a_prepared_transaction_that_commits_without_page_servers_leaves_no_lock`.

**Cost.** Such a commit waits for page servers, for up to `--read-timeout`, and as long again for each listing that is queued before it.
