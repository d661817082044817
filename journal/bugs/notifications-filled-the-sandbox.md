# A full queue of notifications ended the compute

**Seen.** With a listener idle in a transaction and 2 GiB of notifications, the next checkpoint ended in a PANIC.

**Cause.** `pg_notify` filled the sandbox's tmpfs, where a checkpoint must write a small file.

**Fix.** The queue lies in the scratch, [as `pg_subtrans` does](subtrans-outgrew-the-sandbox.md). A process that adds
to it is refused as early as for temporary data, which leaves room for relations and commits. The library knows that process
by the lock that it holds.

A first attempt refused every write to the queue at that point. The queue could then never be emptied, because Postgres
writes its dirty pages before it truncates.

Parallel queries and exported snapshots can fill the tmpfs too. So the library also drops the checkpoint's file, which no
compute ever reads.

**Tests.** `a_full_queue_of_notifications_fails_only_the_statement_that_adds_to_it`,
`a_checkpoint_needs_no_room_in_the_sandbox`.

**Cost.** Each truncation of the queue walks the names of all files that the compute knows.
