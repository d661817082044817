# Forks could still hold up `main`, with copies or with reads that hang

**Seen.** In tests of [the turns](forks-held-all-ingest-turns.md). With as many forks copying a database as the tenant
has turns for drafts, a small `FILE_COPY` on `main` waited for the end of one. With as many forks waiting for object storage
as it has turns for ingest, `main` did not wake.

**Cause.** A draft kept its turn for the whole record. An ingest turn lasted one step, however long that took.

**Fix.** A draft queues again after each layer. An ingest turn is given back after two seconds, and the step goes on.

**Tests.** `a_small_one_waits_for_a_layer_of_its_siblings_and_not_for_their_end` and
`a_fork_whose_reads_hang_does_not_keep_its_tenants_last_turn`.

**Cost.** Each copy that waits for its next turn holds 2 MiB. Slow steps can briefly take a tenant beyond half of the threads.
