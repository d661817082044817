# Unused bytes pinned the scratch

**Seen.** By a model's outside test of pages, on 0.2, in two ways. On Postgres 17 and 18, the vacuum of an emptied table without indexes failed with
"No space left on device", and its compute was discarded with its unlogged tables. And each GIN index that was written to held about 3 MiB of the scratch for good.

**Cause.** Bytes that nothing reads differed from replay's, so no patch was short enough. An emptied heap page has no line pointers, and was taken for
one that keeps its contents in the hole. A page that leaves GIN's pending list is only flagged by Postgres, and blanked by replay.

**Fix.** Unused space [goes by the page's kind](../lossless-patches.md), and both kinds are on the list. A deleted page of a posting tree stays exact,
since scans follow its link. Changing replay instead would have parted it from stock recovery.

**Cost.** None.

**Tests.** `an_emptied_heap_page_costs_nothing` and `of_deleted_gin_pages_only_those_of_the_pending_list_are_unused`.
