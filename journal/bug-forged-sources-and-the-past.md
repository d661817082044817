# Open: a forged source, and a sanitized tenant's past

**Seen.** A source's superuser edited the stored tree of a function, so that its `UPDATE pg_authid` asks for no privilege. After the
import, `app` called it. Apart from that, a fork of a moment before `silt tenant sanitize` has the old ways to a superuser.

**Cause.** An import keeps pages, and Postgres trusts the trees, types and casts in them. History cannot be changed.

**Not fixed.** A search of the trees for that field would prove nothing: their reader ignores the names of fields, and a wrong type
in a tree, or a cast without a function, lets a query misuse memory instead. Only loading a dump as `app` is safe. The past could be
refused to tenants' tokens, but the catalog does not record where each timeline was sanitized, and nobody could restore across that point.

**Tests.** `a_stored_expression_that_was_forged_gives_no_power` and `a_fork_of_a_sanitized_tenants_past_has_no_way_to_a_superuser`,
which are expected to fail.
