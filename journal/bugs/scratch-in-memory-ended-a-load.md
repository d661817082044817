# A scratch in memory ended a large load

**Seen.** Found by `silt bench large --sparse`: with the cluster's files in memory, loads of 40 GiB ended at Postgres's memory limit.

| Files | `--compute-memory` | Load | Outcome |
|---|---|---|---|
| on a disk, with `--scratch-disk 4GiB` | 8 GiB | 40 GiB | loaded; no compute had over 405 MiB. The reading back was stopped for time |
| on a disk | 512 MiB | 2 GiB | loaded, within 217 MiB |
| in a tmpfs | 512 MiB | 2 GiB | the connection closed in the first statements |

**Cause.** Postgres writes the scratch, so the kernel charges its pages to the compute's control group. It can write those of a disk out, but not those of a tmpfs.

**Fix.** Such a scratch's target is at most a quarter of `--compute-memory`. A load of 400 MB then passed with 256 MiB.

**Not built.** Its limit is as before, since a lower one would refuse unlogged tables and sorts that fit today. So a load that outruns eviction for long can still reach the limit on memory.

**Test.** `cached_pages_cost_at_most_a_quarter_of_a_computes_memory`.
