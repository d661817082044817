# A copy through a pooler left production read-only, and kept masked values

**Found by** a model's outside test of copies, after reports on other tools.

**Showed** through PgBouncer in transaction mode. The copy succeeded, and then all of production's statements failed. With `bytea_output = escape`,
most tables of a masked copy had the originals of a hashed `bytea`.

**Cause.** Settings were made once for each session. The pooler left them on connections that production got next, and gave our reads
connections without them. `pg_dump` also sets parameters before it begins its transaction, and prepares statements.

**Fix.** A session with the source is in a transaction from its first statement on. Each transaction makes its settings with `SET LOCAL`, and is rolled back.
`pg_dump` connects to a private socket, and its queries run in such a transaction. What it prepared is released before the rollback.

**Other ways.** Refusing poolers needs a way to tell one. The process id in the cancel key differs behind any proxy, also one that shares nothing, and watching for
a backend that changes can miss a busy pool. Either would refuse the default URL of many hosted databases. No option makes `pg_dump` begin its transaction first.

**Stored data.** An original cannot be told from a hash, so the changelog says which copies to make again.

**Cost.** One more round trip for `pg_dump`'s start and three for its end. Each reading session keeps a pooled connection until the last row is read,
also while it is idle; it then holds no snapshot or lock. If the copy fails within `pg_dump`, its prepared statements go only because the pooler
closes a connection that is left in a transaction, as PgBouncer does.

**Test.** `a_copy_through_a_pooler_masks_every_value_and_leaves_its_connections_as_they_were`.
