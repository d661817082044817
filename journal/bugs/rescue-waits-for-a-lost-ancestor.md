# A rescue waited for WAL that an ancestor had lost

**Seen.** By reading, and then in a test. A fork had more to upload, and its parent had lost the WAL before the fork point. Each rescue of the fork
waited 300 s and failed, so its timeline stayed stranded.

**Cause.** Ingest reads through the ancestors. The page server cannot know that their WAL will not come.

**Fix.** The controller surveys the stranded ancestors first. If one falls short it refuses, before it fences anything, and says what to do. A timeline that
nobody can reach is rescued without an upload, so to purge the fork is a way out. The rescue does not give the fork up by itself: the lost disks may return.

It still waited if that WAL lay in a survivor's tail, which page servers cannot read. So it now archives what the ancestor's own rescue would.

And it waited if that WAL was only on a page server that does not own the shard: the survey counted it, but the owner could not read it. So it now gives
that server the shard and has it upload, oldest ancestor first. A refusal would have been simpler, but could fail a rescue of everything, which runs side by side.

**Tests.** `a_rescue_does_not_wait_for_wal_that_an_ancestor_has_lost`, `a_rescue_does_not_wait_for_wal_that_lies_in_an_ancestor_s_tail`,
`a_rescue_does_not_wait_for_an_ancestor_s_wal_on_another_page_server`, `a_fork_and_its_ancestor_on_another_page_server_are_rescued_together`.

**Cost.** If only an ancestor's own rescue finds that WAL, in a deposed owner's uploads, and takes over five seconds, the fork's must be repeated.
A fork's rescue may move a shard and upload its stranded ancestors before it fences anything.

**Held**, by reading: the rescue without an upload. A branch that can be undeleted, and each fork, holds a pin.
With real processes: a chain of five branches, each written through one of four page servers, rescued side by side.
