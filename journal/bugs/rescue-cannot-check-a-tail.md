# A rescue cannot check some tails after an upgrade

**Seen.** By reading, and then in tests. WAL that an earlier release ingested has no [fingerprint](rescue-cannot-join-a-tail.md). If a
survivor's tail also began before the history window, or the branch's clock was behind, the rescue dropped it as if it were a deposed writer's.

**Fix.** The rescue tells "differs" from "cannot be told", and then does not guess:

- If the pages at the tail's start are kept, the tail becomes a branch of its own, so both histories survive.
- Those pages are kept: with no fingerprint the horizon stays where it is, for as long as a member may have such a tail.
- If they have expired, the tail is joined at the last saved commit, which is known by its time.

**Tests.** `a_tail_that_cannot_be_checked_gets_a_branch_of_its_own`, `an_earlier_release_s_last_commit_is_not_evidence_enough`,
`a_rescue_keeps_an_old_tail_after_wal_that_an_earlier_release_ingested`, `an_old_tail_joins_an_earlier_release_s_wal_at_a_commit_that_is_kept`.

**Cost.** Until its first commit after an upgrade, a branch's history does not expire while an acceptor is silent. An operator may have two branches to compare.

**Open, with no fix.** The earlier release may have let the pages expire past that commit. Every position that is left then follows records that
cannot be compared. Two writers' WALs can differ there and leave all that was stored of them alike: `an_earlier_release_may_have_stored_the_same_of_two_writers`.
To replay the rest on the wrong pages would corrupt them. So the rescue refuses, until the operator stops that acceptor and names it in `--switched-off`
(`a_rescue_gives_up_a_tail_that_it_cannot_check_only_when_told_to`). `a_rescue_keeps_a_tail_whose_start_an_earlier_release_let_expire` is expected to fail.

**Since then,** [the upgrade uploads such WAL](../upgrade-uploads-old-wal.md), and the tests that were expected to fail are gone.
