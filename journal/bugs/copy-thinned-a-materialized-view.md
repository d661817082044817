# A copy thinned a materialized view

**Found by** a model's review of the fix for [row security in copies](copy-changed-row-security.md).

**Showed.** The view of a superuser called `app` or `admin`, over forced row security, stored one of three rows. The import succeeded.

**Cause.** Views were filled with `row_security` on, and no policy stands in for the exemption of those two roles.

**Fix.** If the source forces row security anywhere, their views are filled with it off. One that a policy would apply to then stops the copy. Lifting the policy for the load would only put the loss off until the next refresh.

**Cost.** Such a view is refused even if the policy hides nothing, or applied in the source too, through another role's view.

**Test.** `a_materialized_view_that_row_security_would_thin_stops_the_copy`.
