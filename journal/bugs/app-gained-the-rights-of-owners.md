# `app` and its members gained the rights of other roles

**Found by** a model's review of the fixes for copies and imports.

| Showed | Cause | Fix |
|---|---|---|
| After `silt tenant sanitize`, `app` read every role's tables, and the report said "0 changes" | It joined every owner, as in an import | It joins them only if it is demoted, or gets a superuser's view or `SECURITY DEFINER` function. Each grant is printed |
| After an import of files, an `app` with `NOINHERIT` had 3 rows for 0 | It was given `INHERIT` | It keeps the attribute, and joins no owner |
| So did a member of `app` | Only `app`'s own row security kept it from joining the owners | That of its members does too |
| In a copy from Postgres 15, such an `app` inherited, or stopped the copy | A branch has its `app` already, so no attribute was copied | It gets `NOINHERIT` after the load. From 16 on, each of its memberships does |

**Other ways.** If sanitizing granted nothing, a view that passes to `app` could no longer read another role's table.

**Cost.** Such an `app` migrates other roles' tables only after `SET ROLE`, as in its source. A run that is cut short between giving a view away and the grants leaves those out,
and the view then answers "permission denied".

**Tests.** `sanitizing_has_app_join_an_owner_only_for_a_superusers_view_and_says_so`, `a_member_of_app_stays_under_row_security`, and `an_app_with_noinherit_inherits_nothing` for each kind of import.

**A fault of this fix.** A model's outside test of it found that sanitizing also counted `app`'s members and `NOINHERIT`. A superuser's view then failed, and a demoted `app`
joined no owner. Only an import counts them now. The first of these tests shows that for members; [the rest is open](sanitizing-changed-row-security.md).
The manual's `GRANT owner TO app` did nothing by itself for an `app` with `NOINHERIT`, so it now adds `SET ROLE`.

**Since then** [superusers are demoted in place](../demoting-in-place.md), which replaced these rules: sanitizing has `app` join nobody. The tests are in `end_to_end/copies/roles.rs`.
