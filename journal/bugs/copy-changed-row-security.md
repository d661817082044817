# Row security showed other rows in a copy

**Found by** a model's outside test of copies.

**Showed.** A source's restricted `app` saw every row. A superuser's view of a table of `app`, or of another superuser, showed none, and its triggers failed.

**Cause.** `app` stayed a member of every role. A former superuser joined neither `app` nor another superuser.

**Fix.** The source's `app` ends with its own memberships, and has them while its materialized views are filled. A former superuser joins every owner that it can without a circle.
If it has views, rules or `SECURITY DEFINER` functions, it gets grants on the rest, and a permissive policy wherever row security would now apply to it.

Two cases are only named: a restrictive policy still applies, and so does forced row security to a member of that role who reads its view.

**Other ways.** `BYPASSRLS` would cover those too, but takes a superuser, and a copy is promised to use none.
It was built, with `admin` given only the roles' OIDs, and mended both cases; it was undone to keep that promise. Giving the views to `app` changes their owner, and fails if `app` is restricted.
From 16 on, no ordinary role can make another a member of `app`.

**Cost.** Such a copy has grants and policies that its source lacks. A restricted `app` can no longer migrate other roles' tables, as in the source.

**Tests.** `row_security_shows_app_and_the_views_of_a_superuser_what_it_did`, `an_app_that_would_escape_row_security_as_the_heir_of_admin_stops_the_copy`.

**Since then** [superusers are demoted in place](../demoting-in-place.md), which replaced the policy with `BYPASSRLS`, so neither case is left. The tests are in `end_to_end/copies/roles.rs`.
