# The sanitizer missed features of Postgres 16 and 17

**Seen.** The first was found by reading the code, and the others by importing a source with the newer features.

| Fault | Fix |
|---|---|
| `silt tenant sanitize` fired a tenant's login triggers as `admin`, and was subject to a database's `transaction_timeout`. The host's sessions turned both off, from a list of their own | Both use `superuser_options` |
| An import kept memberships in `pg_maintain` and `pg_create_subscription`. `app` may take any ordinary role, and so had both | They are revoked, by OID, since a source can rename a role in its catalog |
| On 17.10, no login to a read-only URL of an import's first moment succeeded if the source had a login trigger. Dropping the trigger leaves `dathasloginevt` set, and the next login takes a lock to clear it, which a standby refuses. 18.6 does not try | The sanitizer clears the flag |

The third also happened [after an `admin` dropped a trigger](dropped-login-trigger-closed-a-moment.md).

**Tests.** In `end_to_end/versions`.
