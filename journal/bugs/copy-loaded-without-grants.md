# A copy loaded rows as an owner that had no grants yet

**Found by** a model's review of the fix for [a copy's settings](copy-computed-under-other-settings.md).

**Showed.** A check whose function read another role's table failed the load with "permission denied".

**Cause.** Rows were written as their table's owner, for the sake of `$user` in the search path. Grants come after the rows.

**Fix.** `app`, a member of every role, writes them, with the owner's name in place of `$user`.

**Other ways.** Granting first would also apply revocations of what the load needs.

**Cost.** None.

**Test.** `a_check_finds_its_owners_schema_and_may_read_the_table_of_another_role`.
