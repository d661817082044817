# A rescue waited for WAL that an ancestor had lost

**Seen.** By reading, and then in a test. A fork had more to upload, and its parent had lost the WAL before the fork point. Each rescue of the fork
waited 300 s and failed, so its timeline stayed stranded.

**Cause.** Ingest reads through the ancestors. The page server cannot know that their WAL will not come.

**Fix.** The controller surveys the stranded ancestors first. If one falls short it refuses, before it fences anything, and says what to do. A timeline that
nobody can reach is rescued without an upload, so to purge the fork is a way out. The rescue does not give the fork up by itself: the lost disks may return.

It still waited if that WAL lay in a survivor's tail, which page servers cannot read. So it now archives what the ancestor's own rescue would.

**Tests.** `a_rescue_does_not_wait_for_wal_that_an_ancestor_has_lost`, `a_rescue_does_not_wait_for_wal_that_lies_in_an_ancestor_s_tail`.

**Cost.** If only an ancestor's own rescue finds that WAL, in a deposed owner's uploads, and takes over five seconds, the fork's must be repeated.

**Held**, by reading: the rescue without an upload. A branch that can be undeleted, and each fork, holds a pin.

**Left**, and seen in one run: the ancestor's WAL is only on a page server that does not own the shard. The survey counts it, so nothing is refused,
but the owner cannot read it. The fork's rescue then waits 300 s and fails. By then it has fenced the fork, but has written nothing off, and can be repeated.
The ancestor's rescue gives the shard to that server and has it upload, and after that the fork's goes through, with every commit.
