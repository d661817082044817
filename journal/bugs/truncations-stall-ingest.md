# Many truncations stalled ingest

**Seen.** After some 28,000 relation files had been dropped, as by a test suite's `TRUNCATE`s, ingest fell to 20 KiB/s and
the branch did not wake.

**Cause.** Layers were cut by their keys and bytes, never by their erasures. A directory outgrew a partition of the memory
cache, which then silently never kept it, so every read decoded it again.

**Fix.** A layer also ends after 16,384 erasures, where that repeats at most half of them in the next. Directories that are
large all the same, as stored ones are, go to a cache of one partition, which borrows up to half of the memory cache.

**Tests.** `layers_are_cut_by_their_erasures` and `a_directory_that_is_larger_than_a_partition_is_cached`, in `layers`.

**Cost.** One more layer for every 5,000 dropped files. A directory of over half the cache is still not kept: by default that
takes about two million erasures in a layer that is already stored, or three million over one key.
