# A copy hid rows from an `app` with `BYPASSRLS`

**Found by** a model's review of the fix for [row security in copies](copy-changed-row-security.md).

**Showed.** It saw one of the three rows of another role's table.

**Cause.** It left the owner's role like an ordinary `app`, and a copy cannot give it the attribute.

**Fix.** Such an `app` stays a member of every role, and the import says so.

**Cost.** It has more privileges than in the source. Forced row security still applies to it.

**Test.** `an_app_with_bypassrls_still_sees_every_row`.

**Since then** [superusers are demoted in place](../demoting-in-place.md), which replaced this fix: `app` keeps `BYPASSRLS`, and gains no membership. The tests are in `end_to_end/copies/roles.rs`.
