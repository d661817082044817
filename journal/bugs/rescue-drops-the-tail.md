# A rescue dropped the survivor's last commits

**Seen.** The power failed just after a commit, and two disks were lost. The survivor had the commit, and the rescue dropped it.

**Cause.** The rescue ended at the survivor's commit position, a hint that is journalled up to 100 ms late.

**Fix.** The rest of the survivor's WAL becomes the first WAL of the timeline to which the branch moves. It cannot go on the
old one: it may be a deposed writer's, and forks may have seen other WAL at those LSNs. If page servers are beyond the
commit position, the tail is used only if it [agrees with theirs](rescue-misjudges-a-tail.md). The listing says which.

**Tests.** `a_rescue_keeps_the_commits_that_the_survivor_does_not_know_to_be_committed`,
`a_rescue_prefers_a_saved_commit_to_the_tail_of_a_deposed_writer`.

**Cost.** Commits that were never acknowledged may appear. A controller that dies in mid-rescue may leave a copy of the tail
on three acceptors.

**That they appear is no bug.** Their clients got no answer, or SQLSTATE 08007, so their outcome was open. Stock Postgres too keeps a commit whose record
was flushed just before a crash. The survivor cannot tell them from acknowledged ones, so dropping them would drop those too.
