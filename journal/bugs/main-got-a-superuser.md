# A fork took its superuser along to the name `main`

**Found by** a model's outside test of access.

**The fault.** With `--fork-superuser`, a tenant's token deleted `main` and gave that name to a fork. Its ordinary URL was a superuser's, as was that of every later fork.

**The cause.** A fork, `undelete --as` and `restore --keep-as` did not look at the new name.

**The fix.** All three refuse the name to a branch that has a superuser; dropping the mark would leave the role in the data. A new `main` that is forked from
an ordinary branch gets no superuser, so that way of recovery works under the setting too.

On a `main` that 0.2 marked, `app` is no longer promoted, and forks do not inherit the mark. So `silt tenant sanitize` now demotes it for good. An upgrade does
not do that unasked, since production may depend on those rights.

**The cost.** None.

**Test.** `no_branch_takes_a_superuser_along_to_the_name_main`.
