# Sanitizing closed the past of a sound tenant

**Seen.** `silt tenant sanitize` on a tenant that this release had just made reported one change. From then on its read-only URLs,
forks and restores of earlier moments [admitted only an operator](sanitized-past.md).

**Cause.** A new tenant's database `postgres` is a superuser's. The command gave it to `app`, as an import must, and any change closes the past.

**Fix.** Only an import gives a built-in database away. A superuser's owning one is no way to that superuser.

**Test.** `sanitizing_a_sound_tenant_closes_none_of_its_past`.

**Cost.** None. A table that an operator made still passes to `app`, and still counts as a change.
