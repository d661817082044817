# A host ignored its container's memory limit

**Found by** a model's outside test under stress.

**Seen.** In a control group of 2 GiB, no idle compute gave way, and the kernel killed the one busy `main`.

**Cause.** The host read only `/proc/meminfo`.

**Fix.** It also takes the lowest limit, and the least room, of its own group and its ancestors, in v1 and v2. Cached files count as free, dirty ones too, as in `MemAvailable`:
otherwise a bulk load would displace computes.

**Cost.** A few small reads of the kernel's files for each start.

**Not covered.** Computes give way only to a start, so those that run can still grow into the limit together.

**Test.** `an_ancestors_limit_counts_and_its_cached_files_are_free`.
