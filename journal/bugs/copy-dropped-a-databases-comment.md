# A copy dropped the database's comment and connection limit

**Found by** a model's reading of the code.

**Cause.** `pg_dump` prints them only when it also creates the database.

**Fix.** They are read from the catalog, and set after the load. The comment is masked like any other. A limit of zero is named instead, since no URL would open the tenant.

**Cost.** The source's limit now holds in each fork.

**Test.** `the_comment_and_the_connection_limit_of_the_database_come_along`.

**Open.** A model's outside test of copies found that a comment in another encoding than its database's stops a copy, as it did before this fix. No fix was tried.
