# A tail that was set aside lost its mark of a superuser

**Found** by reading. A rescue gives WAL that it cannot check a branch `tail-…`. That row was made from nothing, so it lacked `has_superuser`,
and an operator could replace `main` with a state in which `app` had been a superuser.

**Fix.** The tail copies the mark from the branch that is being rescued. Marking every tail was rejected: the mark also makes `app` a superuser, so `main`'s tail would give that away.

**Test.** `a_tail_that_is_set_aside_has_a_superuser_only_if_its_branch_had`.

**Cost.** One read of the catalog in such a rescue.

**Left.** A timeline that has ended has no branch to copy from. Its tail is set aside only for a pin without an author, as earlier releases made them, and those had no such forks.
