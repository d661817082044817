# A copy changed the row security of members, and of `admin`'s views

**Found by** a model's outside test of copies and imports.

| Showed | Cause | Fix |
|---|---|---|
| A member of a role with `BYPASSRLS` got 3 rows for 1 in its own view, and 1 for 3 in that role's | A policy stood in for the attribute | The first stops the copy. The second is open |
| The materialized view of a member of `app` stored 1 row of 3 | It was filled before that membership was made | It is filled under the final memberships. From 16 on those cannot be made, so row security stops the copy |
| A superuser's member, and an ordinary `admin`'s view, got 3 rows for 1 | A former superuser and `app` join every owner | The copy stops and names them, unless `--partial` is given |

**Other ways.** `INHERIT false` would take what the superuser owns from its member. A stand-in for `admin` would need its name changed in `pg_dump`'s statements.

No catalog says what an ordinary `admin`'s `SECURITY DEFINER` function reads. So it stops the copy if row security limits `admin` in any table that it may use.

**Left open.** Without row security, a superuser's member still gains the other owners' privileges. That, and the view of a role with `BYPASSRLS`, are named and refuse nothing.
A member inherits whatever a grant gives. Only an attribute would reach the role alone, and that [takes a superuser](copy-changed-row-security.md).

**Tests.** `a_materialized_view_of_a_member_of_app_has_all_its_rows_or_stops_the_copy`, `what_would_escape_row_security_through_admin_or_a_superuser_stops_the_copy`.

**Since then** [superusers are demoted in place](../demoting-in-place.md), which replaced the policy and these refusals. A superuser's member still inherits its grants. The tests are in `end_to_end/copies/roles.rs`.
