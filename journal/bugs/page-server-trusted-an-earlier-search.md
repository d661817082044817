# A page server dropped the last copy of a commit on the word of an earlier search

**Found by** `an_idle_timeline_does_not_leave_a_page_server_with_the_last_copy`, which began to fail in a third of its runs once tests' acceptors started faster.

**The fault.** Two acceptors lost their disks, and only a page server still had the last commit. The timeline went idle, the page server dropped it from memory, and the rescue lost that commit.

**The cause.** A page server keeps an idle timeline until a search has found its WAL on an acceptor, and then relies on that for 5 s. It also searches while a timeline is in use.
Such a search could come before the last use, and so before the commit was ingested or the disks were lost, and still count. With the default `--timeline-idle` of five minutes that takes a
page server that is full, since only that drops a timeline within seconds of its use.

**The fix.** A search counts only if it began after the timeline's last use.

**The cost.** A full page server may search once more before it drops a timeline.

**What is left.** A use is noted when it begins, so a read that is still ingesting when a search starts is not noticed. To compare the LSN that the search found would close that, but a full server could then never drop a timeline that is being written.

**Test.** The same one, unchanged. It failed in 4 of 12 runs before the fix.
