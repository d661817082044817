# Row security showed other rows in a copy

**Found by** a model's outside test of copies.

**Showed.** A source's restricted `app` saw every row. A superuser's view of a table of `app`, or of another superuser, showed none, and its triggers failed.

**Cause.** `app` stayed a member of every role. A former superuser joined neither `app` nor another superuser.

**Fix.** The source's `app` ends with its own memberships, and has them while its materialized views are filled. A former superuser joins every owner that it can without a circle.
If it has views, rules or `SECURITY DEFINER` functions, it gets grants on the rest. If the source has row security, each role that was exempt gets `BYPASSRLS`.
That takes `admin`, which is sent only OIDs, in another database. It gives the source nothing: `app` can become every ordinary owner, and the attribute [opens no superuser's table](import-broke-superusers-objects.md).

**Left open.** The views of a superuser called `admin` pass to `app`, and are named if forced row security then applies. To exempt `app` would change its own answers.

**Other ways.** A permissive policy stood in at first, so that a copy used no superuser. It could lift neither a restrictive policy, nor forced row security for that role's members. Giving the views to `app` changes their owner, and fails if `app` is restricted.
From 16 on, no ordinary role can make another a member of `app`.

**Cost.** Such a copy has grants that its source lacks, and uses `admin` for one statement. A restricted `app` can no longer migrate other roles' tables, as in the source.

**Tests.** `a_superusers_view_passes_forced_and_restrictive_policies`, `row_security_shows_app_and_the_views_of_a_superuser_what_it_did`, `an_app_that_would_escape_row_security_as_the_heir_of_admin_stops_the_copy`.
