# A copy whose reads hung kept its turn for drafts

**Seen.** In a store with one turn for a tenant's drafts, a small record waited for ever beside a sibling's copy that waited for a
read. On a page server, four such forks would hold up a `FILE_COPY` on `main`, and all its WAL after that.

**Cause.** [A draft queues again after each layer](turns-held-by-copies-and-hung-reads.md), and one that gets no changes
finishes none.

**Fix.** After two seconds without changes a draft ends its layer early, and gives the turn back. To give it back with the layer
still in memory would have left that memory without a limit. Nor is the turn held while the record is installed.

**Tests.** `one_whose_reads_hang_gives_back_its_turn_and_is_whole_all_the_same`, which also plants the bug.

**Cost.** A copy from slow object storage makes more and smaller layers.
