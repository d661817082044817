# Commits that returned after a rescue got no branch

**Found by** two models' outside tests of the core. In each case two acceptors returned with a confirmed commit, and no `late-` branch was made.

| Case | Cause | Fix | Test |
|---|---|---|---|
| The branch had been undeleted or restored; or the rescue had finished a waiting deletion or restore | The task looked for a branch on the rescue's fork, and then for any that counted a rescue. A restore's keeper counts none of its own | Any branch counts, even a deleted one, whose own past includes the rescued timeline. Forks of it do not | `so_do_those_of_a_branch_that_was_deleted_and_undeleted_since`, `so_do_those_of_a_branch_that_was_restored_to_before_the_rescue` |
| The history window had passed | Cleanup dropped the state from which the commits go on: as a final timeline's, or as claimed by no branch | That state stays while such a branch exists | none in Rust |
| The rescue had joined a deposed writer's longer tail | Only LSNs were compared | The write-off records the tail's term, and a later author's WAL is not that tail | `a_joined_tail_covers_no_commit_of_a_later_writer` |
| The survivor had none of a fork's WAL | The branch went on from the parent, so the rescued timeline had no pin, and was reclaimed | Its successor pins it until the latecomers are fenced or removed, or the branch is gone | `so_do_those_of_a_fork_whose_wal_the_survivor_never_had` |

At first every branch without a parent counted too. A tester of the fix showed that a fork's own `late-` branch then passed for `main`, and lent it its superuser.

**Left.** A branch that was reset does not descend from the rescued timeline. To accept any descendant would bring a purged branch's commits back.
In the last case, a successor that ends unwritten is reclaimed, and nothing leads to its own successor. Commits that were already dropped stay so.

**Cost.** The last state of a rescued timeline keeps its space. Its cleanup, and the task, list the tenant's branches. A write-off has one more
optional field, `tail_term`, which earlier releases skip. A restore, a rescue or a kept deletion reads the write-off once more.
