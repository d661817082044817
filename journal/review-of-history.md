# A hostile reading of history, cleanup and ownership

The layer store passes a model test, and the catalog's races have tests of their own. So this review
read the seams, and asked of each side what it assumes of the other. We found no way to serve a wrong
page. We found two ways to lose a branch, and several leaks.

## Defects

**A deleted parent could make its children unreadable for good.** Deleting a branch sets its horizon
to "keep only the branch points". But ingest is a reader too: whenever it starts, it reads Postgres's
counters at the position that it has reached. If the parent had uploaded part of its log, was forked
further on, and was cleaned before the rest was ingested, that read was `NotKept`, the follower
retried for ever, and a connection to the child timed out. The model test could not see it, since its
appends read nothing, and the end-to-end tests deleted parents that were wholly uploaded or not at all.

We could have let ingest read unchecked, but cleanup really drops the versions after the last point.
We could have uploaded the rest before cleaning, but then one bad record would hold all the space.
Instead page servers are given the uploaded position as the horizon until the sealed log is wholly
uploaded, which is the rule that named branches already followed.

**An owner that saw no manifest would sweep every layer.** No manifest is also the normal state of a
new branch. With the manifests moved aside, as by a slip or an unmounted directory, a cleanup
succeeded: the owner started from nothing, and to such an owner all earlier layers are orphans. A
loss that could be mended became one that could not. The catalog knows the furthest confirmed upload,
so an owner now asks first and refuses to start below it. That costs one call for each ownership, and
a page server can no longer begin to own a timeline while no controller answers.

**The state before a restore was never freed.** The old timeline keeps its window, and its horizon
stopped at its end. That kept its whole last state after the branch that showed it was deleted, which
is just the case of undoing a bad bulk load. Once the window has passed the end, only pins keep it.

**A task could be lost.** Requests for the same work share a row. One that committed while the work
ran was deleted with the row. For the release of a last pin that left a timeline unreclaimed, and its
tenant's deletion waiting, for ever. The row now goes only if it was not put again.

**One tenant could stop all cleanups or uploads.** The worker looked at the first 32 due tasks, which
repeats of one long cleanup could fill, and neither it nor the uploader shared its places. The worker
now looks past what it cannot start, and a tenant gets half of the places.

**The "damaged layer" of a long benchmark** was most likely its tenant being deleted under a cleanup
(see [the hard cases](hard-cases-of-history.md)); the original line was lost. It had been answered
twice. The store calls a missing layer damage only while its manifest exists, but the controller
deleted in the order of the listing, layers first. The page server asked the catalog, but the row is
deleted after the objects. Manifests now go first, and the second check is gone. Scrub had the same
false alarm, and now passes over a timeline with no name and no pin.

**Leaks.** A merge could upload a layer after its timeline was swept, so there is a second sweep a
minute later. Archived log was discarded only by uploads that a controller had asked for; cleanup now
does it too. A compute could open any number of connections, each good for 64 MiB of unread answers;
the fifth now closes the oldest, since refusing it would let half-open connections lock a compute out.

The tests of the first three, of the order of deletion and of scrub failed before their fixes. Those of
the queue and of the two storage leaks fail when the fix is taken out again.

## A goal that could not fail

`silt bench history` met "stored over readable" without any cleanup. It now ends by deleting the
survivors, and compares what is stored with the live pages of `main`. In one run at full size, on a
debug build, 204 MB before cleanup would have given 3.0 against a goal of 1.5; the result was 0.39.
With 500 branches and a quarter of the traffic there is too little history for it to fail.

## Known bugs of other page servers, and our tests

| Bug | Test |
|---|---|
| A failed flush advances the durable position | `a_failed_flush_does_not_advance_the_uploaded_position` |
| A reply is matched to the wrong request | `errors_that_no_server_can_mend_reach_the_caller` |
| A prefetched page is used when outdated | `a_page_fetched_ahead_is_not_used_once_the_floor_has_risen` (new) |
| Entering an ancestor raises the position | `entering_an_ancestor_never_raises_the_position` |
| A child is read before its parent is ingested | `after_a_restart_a_child_waits_for_ancestors_that_were_never_uploaded` |
| A closed child loses its pin | `a_deleted_parent_keeps_only_what_a_child_reads_though_nobody_has_it_open` |
| Cleanup drops an image that deltas need | `an_image_below_the_horizon_stays_for_the_deltas_above_it` |
| Cleanup races with reads | `reads_do_not_race_with_merges_and_cleanup` |
| A generation is checked from memory | `an_idle_owner_asks_the_catalog_again_and_outranks_its_predecessors` |
| Truncation zeroes a whole map page | `truncation_clears_the_map_from_the_first_lost_block` |

## Left as it is

- A local directory's listing is not atomic, and can miss a manifest that is being replaced. Reads
  recover and owners are safe, but a scrub could report a manifest missing. We have not seen it happen.
- Scrub checks layers and manifests, not the log that is yet to be uploaded.
- 512 MiB of a page server's memory limit is an allowance that nothing enforces.
- With no controller, a timeline that has no owner yet can spill only so much, and then its ingest waits.
