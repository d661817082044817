# The upgrade uploads an earlier release's WAL

**Problem.** A rescue must tell a survivor's tail from a deposed writer's. Earlier releases did not store what that takes: a fingerprint of the
ingested WAL, and the term that wrote up to a fork. Some 150 lines inferred it from commit times, prepared transactions and `pg_xact`.
Each attack on them found a hole, and three stayed open, with tests that were expected to fail:
[a tail taken for the true one](bugs/rescue-misjudges-a-tail.md), [one that cannot be checked](bugs/rescue-cannot-check-a-tail.md), and
[a fork within one](bugs/rescue-strands-forks-in-the-tail.md).

**Decision.** The question only arises for WAL that is not uploaded. So a migration asks each written timeline for its head, which settles it, and
uploads that far. The inference is deleted. Without a fingerprint the tail goes to a branch of its own, so neither history is lost.

**Options.** Only the last was built.

| Option | Why not, or why |
|---|---|
| Tell operators to upload first | That was the advice so far. It misses ended timelines, and whatever is written before the stop |
| Upload before the cluster serves | One timeline without a majority would stop every tenant |
| A queued task for each timeline | It lasts through a crash, but adds a kind of row. The tasks would also be due before every cleanup, and stuck ones would hold its 16 places |
| A list in the leader's memory | Confirmed uploads are already the durable progress. A restart costs one poll of each written timeline, and uploads what has been written since a little early |

**Found on the way.** The tail of an *ended* timeline was dropped even if a fork without an author lay in it. It is now set aside too.

**What is left.** If two disks are lost before the upload, the missing facts are still missing. No tail replaces saved records any more, but one may
be set aside where the inference would have joined it rightly. If its start has expired, there are no pages to put it on, so it is [kept as an object](bugs/expired-tail-is-dropped.md). A fork within
it has to be made again. The runbook lists these.

**Old programs.** The acceptor's index kept its format number through three releases, and had a table and a second decoding just so that an older program could use it in between.
The number now rises when the disk is opened. At the first checkpoint would be too late: the journal can have new entries by then. The conversion counts every tombstone
older than a day as forgotten, which costs a writer that slept so long one look at the catalog. A wrong guess: the check of marks that were signed without a draw looked like more of the same.
But peers have such marks stored, and they expose an old copy of a disk at the upgrade (`a_mark_of_an_earlier_release_exposes_an_old_copy_and_no_other`), so it stays.

**Tests.** `upgrades/old_wal.rs` starts from a real directory of the first release. After the upgrade it destroys every acceptor's and page server's disk, and checks each branch.

## Is there a fix for what is left?

| Case | Shown by | A fix |
|---|---|---|
| A true tail gets a branch of its own | `a_true_tail_that_cannot_be_checked_stays_on_its_branch` | [Built](bugs/true-tail-was-set-aside.md): the rescue replays it, and compares the pages |
| A fork within the tail must be made again | `a_fork_that_an_earlier_release_made_in_the_tail_is_listed_and_can_be_made_again` | None. Its pin names no author, and [two runs leave the same state](bugs/rescue-strands-forks-in-the-tail.md), in one of which the tail would give the fork wrong pages |
