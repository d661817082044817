# Outside a pull request, the Action gave every run one branch

**Found by** a model that used the Action in a merge queue.

**The fault.** The default branch was `pr-` and the pull request's number. A merge queue, a push or a schedule has no number, so all their runs shared `pr-`.
With `create` a run saw another's migration, and with `reset` it emptied the other's database.

**The fix.** The default is `run-` and the run's id when there is no number. A workflow can make the same mistake in its own `branch`, so the script refuses
an empty name, and outside a pull request one that ends in `-`, `_` or `/`, or has two of those after `pr`, as `pr--tests` has. The Git branch's own name does not count.

**The cost.** Such a branch lives for `ttl-seconds`, two weeks by default, unless the workflow deletes it.

**Test.** `the_github_action_refuses_a_name_that_all_runs_outside_pull_requests_would_share`. Only GitHub evaluates the default's expression, so no test does.
