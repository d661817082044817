# Renamed wait events cost a round

**Showed.** A model that read Postgres's sources beside the library found it. It was not reproduced on a cluster.

**Cause.** A wait for another process's share of the work does not outdate a statement's quorum round, and the library knows such waits by name. Postgres 17 writes `BufferIo` and `Bgworker` where 16 had `BufferIO` and `BgWorker`.
Postgres 18 waits for another's read as `AioIoCompletion`, in another class. Each counted as a sleep, so the reply waited for a second round.

**Fix.** Names are compared without case, and the new one is on the list.

**Cost.** None.

**Test.** `shared_work_is_known_by_each_versions_names`.
