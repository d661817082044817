# A rescue set a true tail aside (in part open)

**Found by** a model's review of the known bugs.

**Showed** when two disks were lost before the upgrade had uploaded an early release's WAL. The rescued branch lacked its last commits, which went to a branch `tail-TIMELINE`.

**Cause.** That release stored no fingerprint, so the survivor's tail might have been a deposed writer's.

**Fix.** The controller ingests the tail in memory, from the pages at its start to the end of the saved WAL. It compares every key that either has changed. If all are equal, the rest fits, whoever wrote it.
Any difference or error sets the tail aside as before, so this never drops one.

The doubt was whether two releases' ingest gives equal values. It did for 124 of the 126 appends on `main` in the directories of `e8872cd` and `83129c8`, apart from fields that were added since.
The other two differed only in the list of running transactions, which those releases did not store. It only shortens a search, so it may be absent.

**Cost.** Such a rescue, and the list before it, read the changed pages twice.

**Left.** A true tail is still set aside if its overlap changes over 8,192 keys, or has a record that the early release ingested otherwise.

**Tests.** `a_true_tail_that_cannot_be_checked_stays_on_its_branch`, `true_tails_of_earlier_releases_fit`. `a_tail_that_cannot_be_checked_gets_a_branch_of_its_own` now has a deposed writer's tail.
