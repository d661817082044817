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

**What the first fix broke,** as a model's review of it found. It kept each session in a transaction throughout, so that no idle timeout could end it. That took
all of a small pool, and stalled production. Now a session connects again if it was ended while idle. It also needed a temporary directory,
and did not tell `pg_dump` that its role is a superuser, so subscriptions went unnamed.

**What is left.** More sessions than a pool has room for queue there, and production behind them. Shedding the sessions that had to wait was not tried.

**Stored data.** An original cannot be told from a hash, so the changelog says which copies to make again.

**Cost.** One more round trip for `pg_dump`'s start and three for its end. One more for each range of rows.
If the copy fails within `pg_dump`, its prepared statements go only because the pooler
closes a connection that is left in a transaction, as PgBouncer does.

**Tests.** `a_copy_outlasts_an_idle_timeout_needs_no_directory_and_names_a_subscription`,
`a_copy_through_a_pooler_masks_every_value_and_leaves_its_connections_as_they_were`.
