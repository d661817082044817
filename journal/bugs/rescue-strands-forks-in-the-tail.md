# A rescue left forks in the survivor's tail unreadable

**Seen.** A branch was forked or restored at its head, and two disks were lost before an upload. The survivor had all the WAL, but did not know
its end to be committed. After the rescue the fork, or the state before the restore, could not be read.

**Cause.** A tail went only to the timeline's heir, and an ended timeline's was dropped. Forks read the old timeline. Their pins showed
that WAL was committed up to there, but not that it was the survivor's, which may be a deposed writer's.

**Fix.** A pin notes its *author*, the term that wrote the last byte before it. The committed WAL and a survivor that has that term both
begin as the author's log does. So the rescue knows that much of the tail to be committed, and uploads it.

A fork of an unwritten fork takes the author from that one's pin. With `--at`, acceptors may be silent, or have forgotten the author after two more
writers. The WAL is then uploaded before the fork is made. What a survivor's own history has forgotten was committed, and needs no author.

**Tests.** The first five in `log/tails.rs`, and `a_landmark_proves_only_what_its_author_had_in_its_log`.

**Cost.** A byte or two in each pin. `--at` reads one more row, and polls the acceptors if its WAL is not uploaded. A fork with no author waits for an upload.

**Open, with no fix.** An earlier release's pin has no author, which matters until its WAL is uploaded. Take two runs: in one the survivor's
writer was deposed, and its successor wrote up to the pin on the two lost disks alone; in the other it was not. The catalog, object storage
and the survivor end up the same, and to keep the tail would give the first run's fork wrong pages.
`a_rescue_keeps_a_fork_that_an_earlier_release_made_in_the_tail` is expected to fail.

**Since then,** [the upgrade uploads such WAL](../upgrade-uploads-old-wal.md), and the tests that were expected to fail are gone.
