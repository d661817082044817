# A page server dropped the last copy of a commit on the word of an earlier search

**Found by** `an_idle_timeline_does_not_leave_a_page_server_with_the_last_copy`, which began to fail in a third of its runs once tests' acceptors started faster.

**The fault.** Two acceptors lost their disks, and only a page server still had the last commit. The timeline went idle, the page server dropped it from memory, and the rescue lost that commit.

**The cause.** A page server keeps an idle timeline until a search has found its WAL on an acceptor, and then relies on that for 5 s. It also searches while a timeline is in use.
Such a search could come before the last use, and so before the commit was ingested or the disks were lost, and still count. With the default `--timeline-idle` of five minutes that takes a
page server that is full, since only that drops a timeline within seconds of its use.

**The fix.** A search counts only if it began after the timeline's last use.

**The cost.** A full page server may search once more before it drops a timeline.

**A second hole, found by reading.** A use is noted when it begins, so a read that was still ingesting when a search started went unnoticed, and so did a follower that no read drove.
A search now records the LSN that it found, and counts only while the timeline has ingested no more than that.

That alone would keep a timeline for ever on a server that follows a busy writer for no reader, since ingest is always ahead of the last search. So ingest pauses before the search for a timeline that is about to leave, until a call needs more.
Two disks that are lost after the search and before the timeline leaves still cost the commits, as they would a moment after it has left.

**Tests.** The same one, unchanged, which failed in 4 of 12 runs before the first fix. `a_search_does_not_vouch_for_what_an_earlier_read_ingests_after_it` fails without the comparison of LSNs; it is a unit test, and the loss itself was not reproduced on a cluster.
`a_timeline_that_nobody_reads_leaves_a_server_while_it_is_written` fails without the pause.
