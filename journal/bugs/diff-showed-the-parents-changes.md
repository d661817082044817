# `silt diff` could not show a fork's own changes

**Found by** a model's outside test, as a user.

**Showed.** CI's token was refused `silt diff shop/main shop/pr`. With an operator's, a table that `main` got after the fork showed as dropped.

**Cause.** The only form compared two heads, and so needed a URL of `main`.

**Fix.** `silt diff shop/pr` compares the fork with a read-only view of itself at the LSN where it was forked or last reset. Its maker could open that view
already, so no token gains a right. The command fails if the fork is reset or restored meanwhile.

**Cost.** A read-only compute is started for that view.

**Test.** `a_fork_alone_is_compared_with_its_first_state_by_any_token_that_may_use_it`.
