# A superuser's member with NOINHERIT became a member of every role

**Found by** random sources, on which each role was asked the same questions before and after an import. No release had this form of the rule.

**Showed.** `alice` has `NOINHERIT`, and is a member of `postgres`. Under a policy `pg_has_role('clerk', 'member')` she saw no row at the
source, and all three after an import of files or a copy. Five of 20 random sources had another answer, and four of those had this cause.

**Cause.** A [former superuser](../demoting-in-place.md) joined the other roles unless an ordinary role *inherited* from it.
But `'member'` follows every membership, and a superuser's member is not a member of all roles.

**Fix.** It joins them only if it has no ordinary member at all. Otherwise it gets grants, as it did for a member that inherits.

**Cost.** Such a superuser cannot alter other roles' tables. That is an error, and no other answer.

**Left open.** The fifth source had granted another superuser to the bootstrap superuser. The heir does not take that membership over,
since a sanitizing run that is cut short would leave it a way to a superuser. So the heir's members lose the policies for that role.

**Test.** `a_member_that_does_not_inherit_from_a_superuser_joins_no_role_through_it`.
