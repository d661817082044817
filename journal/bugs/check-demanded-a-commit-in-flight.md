# The check of the promises demanded that a compute show a commit which it was still making

**Seen** once, in `make rolling-upgrade SEED=1` on a busy machine, as eight breaches of promise 1 within a tenth of a second. A commit on `main` took 890 ms.
A fork that was made meanwhile ended exactly at its record, and so had it. The eight audits of `main` began after that fork was answered, and lacked the commit. The client's acknowledgement came 184 ms after the fork's answer.

**Cause.** The checker held that the present includes all that anybody has seen. But Postgres first has a commit saved, and only then shows it to other sessions, and a fork reads what is saved.
A standby of stock Postgres can be ahead of its primary's sessions in the same way. The documents promise only what was acknowledged.

**Fix.** An audit may lack one commit that only forks or reads of the past have shown, if it runs on the compute that makes that commit. It must still have it once it is acknowledged or any writer has shown it,
and every other compute and every later fork must have it at once. The same record passes under that rule.

**Test.** `only_the_compute_that_is_committing_may_lack_what_a_fork_has`.
