# A sanitized tenant's past had its ways to a superuser

**Seen.** After `silt tenant sanitize`, `app` became a superuser in a fork of an earlier moment. Restores, undeletes and read-only URLs
led to the same states.

**Cause.** History cannot be changed, and the catalog knew only that the tenant had been sanitized, not where.

**Fix.** The command records each branch's head in its timeline's row, and a fork at or after that position inherits it. Once the tenant
is sanitized, a controller refuses every login but an operator's to any other state, and stops the computes that show one. Forks and
restores still succeed, and `silt tenant sanitize --branch` opens them. A mark inside Postgres would not do: whoever was a superuser in
that past could have written it.

**Tests.** `a_fork_of_a_sanitized_tenants_past_has_no_way_to_a_superuser`, `nor_has_a_restore_an_undelete_or_a_read_only_url`.

**Cost.** A restore across that point needs an operator before clients get in, and read-only URLs from before it work only for
operators. A sanitized tenant's logins read one more row. Tenants that were sanitized without a position must be sanitized again.
