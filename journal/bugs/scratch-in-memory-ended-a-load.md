# A scratch in memory ends a large load

**Open.** Found by `silt bench large --sparse`: with the cluster's files in memory, loads of 40 GiB ended at Postgres's memory limit.

| Files | `--compute-memory` | Load | Outcome |
|---|---|---|---|
| on a disk, with `--scratch-disk 4GiB` | 8 GiB | 40 GiB | loaded; no compute had over 405 MiB. The reading back was stopped for time |
| on a disk | 512 MiB | 2 GiB | loaded, within 217 MiB |
| in a tmpfs | 512 MiB | 2 GiB | the connection closed in the first statements |

**Cause.** Postgres writes the scratch, so the kernel charges its pages to the compute's control group. It can write those of a disk out, but not those of a tmpfs.

**Not built.** A host could keep such a scratch to a part of `--compute-memory`. That would also refuse unlogged tables and sorts that fit today.

**Test.** `scripts/open-bugs/scratch_in_memory_ends_a_load.py`.
