# A late page from a dropped LSN stayed in the host's cache

**Seen.** Only in a unit test. A page is made at 110 and erased at 120, and garbage collection drops 110. A compute at 130 gets
the changes since the timeline's start. Then a compute at 110, whose fork has just been deleted, reads the page from a page
server that has an older manifest. The cache kept it as current, and served it at 130.

**Cause.** A list since the start was allowed to lack a key that is absent at every LSN that is kept. The cache took a key's
absence from the list to mean that it had not changed at any LSN in between.

**Fix.** The start is no exception any more: if it is not kept, every key is said to have changed.

A list whose layers are deleted under it was suspected too. It fails as `Unavailable`, and is made again from the new layers.

**Test.** `a_late_page_from_a_dropped_lsn_is_not_taken_for_current`, in `page-cache`, against real layers.

**Cost.** Once a fork's own start has left its history, a host that has no cache of it yet fills one, and does not read through
to its parent's.
