# A deposed or full page server dropped the last copy

**Seen.** By reading, and then in tests. A shard had moved, and its former owner had [the last copy](relief-drops-the-last-copy.md)
of some WAL. Asked to upload, as in a rescue, it did so under its old claim, and then dropped all on adopting its successor's manifest.
An upload whose manifest had failed let an idle timeline leave. And at `--timelines-max` any timeline left.

**Cause.** An upload counted, and its local layers went, before it was confirmed. A successor does not list such layers, and sweeps them.

**Fix.** An owner keeps the local layers until the catalog confirms the upload, and ingests them again if it adopts a manifest that
has less. Only a confirmed upload lets a timeline leave unchecked. A full server looks for another copy first, as for an idle timeline.

That takes at most an eighth of the disk, or ingest would stop whenever the catalog is down. Beyond it, and for a record that goes straight to
object storage, the owner reads its uploads back. A first attempt at that failed, since the successor's sweep took them. So the owner now puts
a *hold* first, which keeps sweeps off its objects until the sweeper has uploaded as far. A reader's overflow was swept in the same way, and its names are now holds too.

**Tests.** `a_deposed_owner_keeps_what_it_has_uploaded_in_vain` and the four after it in `last_copy.rs`,
`another_owner_sweeps_it_only_once_it_has_uploaded_as_much`, `a_full_page_server_does_not_evict_the_last_copy`.

**Cost.** Up to an eighth of `--spill-disk`; beyond that, three more requests for each upload. Orphans under a hold stay longer, and an earlier
release ignores holds. A full server polls acceptors before it opens a timeline, and is `Busy` if all that it holds may be last copies.
