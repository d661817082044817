# A bulk load beside slow page servers stalled every other session

**Seen.** With page servers running for a tenth of the time, one `CREATE TABLE AS` made other sessions' commits wait 3 s.

**Cause.** The host slowed a writer by sleeping in the thread that all of its WAL passes.

**Fix.** The library [pauses the processes that write most](../pacing-bulk-writers.md), where Postgres would take a cancel. The host holds back all WAL only
if a compute ignores its rate.

**Cost.** Each read, write and writing statement loads the process's count of WAL bytes. A hostile compute gets half as much again as its rate.

**Tests.** `compute/pacing.rs`; the simulations in `preload/src/pace.rs`; `wal/throttle.rs`.
