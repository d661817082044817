# A cleanup put later records into an older image

**Found by** reading the code of merges in sections. It was never seen on a cluster.

**Seen.** In the store's own test, pages read at the head had wrong contents, with no error.

**Cause.** A cleanup claims the runs that were stored when it began to wait for them. It took them to reach to the manifest's `folded_upto`, which was true while only cleanups folded.
A merge in sections raises that too, also a merge of runs that came while the cleanup waited. With a horizon among those runs, the cleanup rebuilt a page as of the horizon, and stored it at the position of an older record.
The later runs' records were then replayed on it a second time.

It takes a horizon beyond the runs that are stored when the wait begins. A controller never sends one beyond the confirmed upload of all shards, apart from that of a finished timeline, which gets no more runs.
So we know of no way for a cluster to get there, but the store's interface allows it.

**Fix.** The readers of a cleanup end where the first run that it has not claimed begins.

**Cost.** None.

**Test.** `a_cleanup_that_is_overtaken_by_later_runs_puts_none_of_their_records_in_an_image` stalls the merge that the cleanup waits for, and uploads six runs meanwhile.
A first version stalled a put at fixed times, always hit the cleanup's own, and passed without the fix.
