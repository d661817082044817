# A copy differed from its source, and did not say so

**Found by** a model's outside test of copies.

**Showed.** It lacked the database's owner and revocations, invalid indexes, the database `postgres`, and large objects' comments and grant options. Grants had other grantors.

**Cause.** Each was a case that nothing handled, and nothing looked at the result.

**Fix.** The owner, the database's privileges and large objects' details are carried. Each grant is made by its grantor. Invalid indexes and `postgres` are named,
and [the comparison](../comparing-a-copy.md) names what is left, such as a revocation on an extension's function, which only a superuser could make.

**Other ways.** Refusing an invalid index would stop each copy that meets a build in progress.

**Cost.** More lines of output.

**Tests.** `the_owner_of_the_database_its_revocations_and_grantors_come_along`, `a_pending_detach_is_finished_and_what_stays_behind_is_named`.
