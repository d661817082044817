# A host's index of cached pages had no bound

**Found by** a model's reading of the code.

**Cause.** Only indexes that were not in use were closed. A table never shrank, so each timeline in use kept the memory of its peak after its pages were evicted, and a list of every
freed slot. And the number of pages followed the disk alone: the default of 256 GiB takes 4 to 8 GB of index.

**Fix.** A table shrinks once under a quarter of it is used, and freed slots are kept as ranges. So an index takes at most 320 bytes a page, beyond 320 KiB for each open timeline.
The host caches no more pages than an eighth of its memory can index. Eviction empties stretches of cells, so a smaller table hashes with a new seed.

**Cost.** A host caches at most 3.2 times its memory. A shrink holds up that cache's readers as a growth does, and needs both tables meanwhile.

**Test.** `the_indexes_of_caches_in_use_stay_within_their_memory`.
