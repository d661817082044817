# `pg_prewarm` by reading fails on a sound table

**Open. Found by** a model's outside test of writes.

**Seen.** The mode `read` failed with "Input/output error" on pages that had been evicted with their command ids, and were dirty in shared buffers again.

**Cause.** That mode reads the file, and not the buffers. Storage's page has moved on under its patch, which `read_evicted` takes for a fault: it counts on Postgres never reading a page that is dirty in its buffers.

**Tried.** No fix. After a `CHECKPOINT` the read succeeds.

**Test.** [A script](../../scripts/open-bugs/prewarm_by_reading_fails_after_an_eviction.py), which is expected to fail.
