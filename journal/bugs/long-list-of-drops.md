# What a transaction's end drops could end every session

**Seen.** A transaction with eleven million subtransactions dropped 355,000 functions and committed, or created them and was rolled back.
Every session of the branch ended. Nothing committed was lost.

**Cause.** The record of a commit or an abort lists the files and the counters that go with it, at 12 bytes each. The library counted only
subtransactions, so the record could pass the host's 47 MiB.

**Fix.** The library measures a commit's lists just before it. An abort cannot be refused, so it counts each new file, relation, function
and subscription beforehand, with the subtransactions. It learns of the last three through Postgres's `object_access_hook`.

**Test.** `what_a_transactions_end_would_drop_counts_beside_its_subtransactions`, with a lower limit.

**Cost.** Three more calls into Postgres at each commit that wrote, and one from it whenever it uses a function or a schema.
A new object counts even if its subtransaction is rolled back.
