# A copy refused a schema `public` that `app` owned

**Found by** a model's review of the fix for [row security in copies](copy-changed-row-security.md).

**Showed.** Nothing was copied, since the schema would have the owner `pg_database_owner`.

**Cause.** What `app` owns was never handed over, because `app` makes it. It does not make `public`.

**Fix.** That schema is handed to `app` as to any other owner.

**Cost.** None.

**Test.** `app_may_own_the_public_schema`.
