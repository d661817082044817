# The bootstrap superuser's members lost another superuser's policies

**Found by** a tester who had not written [the rule for roles](../demoting-in-place.md).

**Seen.** `web` was a member of `postgres`, and that of the superuser `dba`. A policy for `dba` showed `web` one row at the source, and none after an import of files.

**Cause.** The role that takes over from the bootstrap superuser got only its memberships in ordinary roles. One in a superuser would have been a way to become that.

**Fix.** It gets the others in the transaction that demotes those superusers.

**Cost.** None.

**Test.** `the_first_superusers_members_keep_the_policies_of_a_second`.
