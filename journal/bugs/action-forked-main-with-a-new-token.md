# With a new token, the Action forked `main`

**Found by** a model's outside test of the clients.

**Seen.** A pull request's branch was a fork of `masked`. After a change to a token that could not use it, `reset` without `from` handed out a fork of `main`.

**Cause.** Such a token makes a fork under a name of its own, and that forgot the first fork's parent.

**Fix.** The first fork's parent stands in for a missing `from`. It costs nothing.

**Test.** `the_github_action_follows_inputs_that_change`.
