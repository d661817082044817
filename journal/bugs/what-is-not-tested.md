# Large tenants, Amazon's S3 and restores on newer etcd are not tested

**Open. Found by** a model's review of the manual.

**Seen.** No fault is known. [Limits](../../docs/limits.md#not-tested) lists what has never run.

**Cause.** The largest tenant had 20 GB, and no test has reached Amazon's S3. Splitting a shard is not built.

**Tried.** Nothing.

**Test.** None yet.
