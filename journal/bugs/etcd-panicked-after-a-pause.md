# A member of etcd panicked after all three were paused

**Found by** [the check of the promises](../promise-check-runs.md#at-the-end-of-the-review), once.

**Seen again** with etcd 3.4.23 alone. Three members took reads and writes, and were all paused for 15 s at a time. One died after the 13th pause.

**Cause.** When a read's request to Raft times out, `sendReadIndex` warns through the zap logger. With the default logger of 3.4, that is a nil pointer.

**Fix.** `deploy/etcd.env` and the check choose zap. With it no member died in over 60 such pauses, although one logged that very warning.

**Cost.** etcd's log is JSON.

**Test.** None in CI: it takes minutes of pauses, and shows by chance.
