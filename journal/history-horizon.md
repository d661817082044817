# Where the history window ends

A tenant keeps "the last seven days", but the log is addressed by position, and only commits carry a
time.

**First: the position that `--at <now − window>` means.** That is the last record before the first
commit inside the window, and it keeps every *time* in the window. It does not keep every *position*
that a user was given in it. With a window of 6 s: create a table, wait 7 s, read `silt lsn`
(`0/20012A8`), insert a row, clean up. The horizon became `0/20012E8`, just before the insert's
commit, and a fork at the position read a moment earlier was refused. That is exactly what someone
does who notes the position before a risky migration on a quiet database. It was found by reading
the search's contract again; every test had passed, because none paused for longer than its window.

**Considered: milestones.** Record the time of each confirmed upload, and use the newest that is older
than the window. It needs no commit times, but it is only as fine as uploads are frequent, and a
cleanup that has to upload first could drop nothing. Not built.

**Chosen: the end of the last commit before the window.** No position that was the head inside the
window lies before it. Alone, it would keep for ever whatever follows an idle branch's last commit,
such as a vacuum, and would queue cleanups for ever. So one milestone is kept after all: once the
last upload is older than the window, the horizon is that upload, and the timeline leaves the queue.
The same steps then gave a horizon of `0/20012A8`, and the fork succeeded.

Milestones were [added later](idle-fleet.md#no-io-until-there-is-something-to-free), to know when a
cleanup is worth running. The horizon is the later of the last commit and the last milestone before
the window.
