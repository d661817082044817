# A copy hid rows from an `app` with `BYPASSRLS`

**Found by** a model's review of the fix for [row security in copies](copy-changed-row-security.md).

**Showed.** It saw one of the three rows of another role's table.

**Cause.** It left the owner's role like an ordinary `app`, and the copy did not give it the attribute.

**Fix.** Such an `app` keeps `BYPASSRLS`. It stays a member of every role, and the import says so.

**Cost.** It has more privileges than in the source.

**Tests.** `forced_row_security_passes_over_an_app_that_was_a_superuser`, `an_app_with_bypassrls_still_sees_every_row`.
