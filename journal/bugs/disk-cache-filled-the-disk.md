# A page server's cache filled its own disk for good

**Seen.** On a disk smaller than `--disk-cache`, the cache took all of it. No layer could be spilled after that, so ingest
and uploads stopped. A restart did not help, since the cache outlives it.

**Cause.** The cache grew to its option whatever was free, and never shortened its file.

**Fix.** It is sized at each start, before each spill and every ten seconds: it leaves room for all of `--spill-disk` and
1 GiB, or else takes half of what spilled layers leave. A spill that still finds the disk or a quota full halves the cache
and tries again.

**Tests.** `the_disk_cache_gives_way_to_spilled_layers_and_grows_back`,
`a_cache_that_has_filled_its_disk_shrinks_at_the_next_start`.

**Cost.** A smaller cache on small disks. Shrinking drops the end of the file, not the coldest chunks.
