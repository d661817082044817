# An import of files changed what three kinds of role saw

**Found by** a model's outside test of copies and imports.

| Showed | Cause | Fix |
|---|---|---|
| An ordinary `admin`'s view had 3 rows for 1, and its members 1 for 3 | It became the superuser, so its objects passed on and its members were dropped | It is renamed `source_admin`, and the import says so |
| A second superuser's view had 1 row of 3 | It passed to `app`, which cannot join the table's owner if that is its member | It passes to `silt_definer` |
| From 16 on, `REVOKE` left a member in its role | The grant was the first superuser's | It passes to `silt_role_admin` |

**Left open.** Text that spells `admin`, as in a policy, no longer means that role. The role cannot keep its name, under which hosts and `silt url --admin` log in.
Nor can the text follow it: in `owner = current_user` the name is in the rows, and no catalog tells that `'admin'` from a user's rank. So no fix was built.

**Tests.** `an_ordinary_admin_keeps_its_members_and_its_row_security`, `a_second_superusers_view_has_all_rows_of_a_member_of_app`, `app_can_revoke_a_membership_that_a_superuser_granted`.

**Since then** [superusers are demoted in place](../demoting-in-place.md), which replaced this fix: an ordinary `admin` keeps its name, so nothing is left open. The tests are in `end_to_end/copies/roles.rs`.
