# A rescue could join a deposed writer's tail at a record that is no commit

**Seen.** By reading, and then in a test. An old tail is [joined at the last saved commit](rescue-cannot-check-a-tail.md), which is known by its time.
Any record with those eight bytes passed for it. If that commit lay before the tail, a deposed writer's record that mentioned its time could be the junction.

**Fix.** The record must be a commit.

**Test.** `an_old_tail_does_not_join_at_a_record_that_only_mentions_the_last_commit_s_time`.
