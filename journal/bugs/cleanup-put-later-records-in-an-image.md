# A cleanup put later records into an older image

**Found by** reading the code of merges in sections, and then by a model's outside test of the page servers under stress, on an unchanged cluster.

**Seen.** Reads of 300 committed rows failed for good with "slot 4 is already in use", on the branch and on each new fork, and `silt scrub` passed.
With an index among the pages, a scan of it gave seven rows of a table of five, with no error.

**Cause.** A run's end had two meanings: up to where it and the older runs are complete, and up to where it may hold versions. They differ once keys of later runs are folded into it,
and one number for the whole timeline, `folded_upto`, made up for that in five places. Cleanup took it for the position up to which its claimed runs were complete, which was true while only cleanups folded.
A merge in sections raises it too, also a merge of runs that came while the cleanup waited for its claims. With a horizon among those runs, the cleanup rebuilt a page as of the horizon,
and stored it at the position of its last claimed record. The later runs' records were then replayed on it a second time.

**A wrong guess.** We first held that no cluster could get there, since a controller sends no horizon beyond the confirmed upload. But the horizon is the timeline's and not the cleanup's:
the next cleanup raises it before it waits for its turn. The first fix capped the readers at the first unclaimed run, which was right, but was a sixth place that had to remember the two meanings.

**Fix.** Each run has both bounds, `complete_upto` and `holds_upto`, and asserts them against its layers. A cleanup's readers are made only from its claimed runs, and end where those are complete.
The list of changes, the estimate of garbage, merges and the carrying over of WAL ask the runs. `folded_upto` is left only in the manifest, whose format is unchanged.

Images are made in two places, by cleanup and when ingest cuts a chain. Both now name the version that the image is for, and `rebuild` gives none if the read finds another.
Ingest always rebuilt at the version's own position. A copy of a database reads at the record before it, and thinning an import rebuilds nothing.

Rebuilding at the chain's last position, and not at the reader's, would have been simpler. But that position is not kept, so an import that has freed layers refuses it, and such chains would never shrink.

**Data that is damaged already** is [read round, and named by `silt scrub`](../premature-images.md).

**Cost.** Each compute host starts once with an empty cache. A run that is loaded from a manifest counts as folded as far as any is, as before.

**Tests.** `a_cleanup_whose_horizon_the_next_one_raises_puts_no_later_record_in_an_image` stalls the merge that a cleanup waits for, uploads six runs meanwhile, and starts a second cleanup.
`a_cleanup_that_is_overtaken_by_later_runs_puts_none_of_their_records_in_an_image` has the late horizon from the start. Both fail if the readers go on to the horizon.
A first version stalled a put at fixed times, always hit the cleanup's own, and passed without the fix.
The tests in `crates/pageserver/src/scrubs/tests.rs` use two pages' versions as a cluster of `b6066dac` stored them.
