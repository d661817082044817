# Forks that left a large WAL record unfinished froze other branches' commits

**Seen.** Two forks each wrote 12 MB of one record, and never its end. Once `main` wrote a record over 4 MiB, all its
commits waited for as long as they liked. Sixteen forks of eight tenants did that to a whole host.

**Cause.** A turn for a large record began at its fifth mebibyte, so Postgres decided when it ended.

**Fix.** The turn begins when the host has the whole record, and lasts only until the acceptors have it. `main` no longer
queues behind its tenant's forks. Ending a holder that stalls was rejected: an honest Postgres also leaves the last page of
a record in its buffers until something flushes.

**Test.** `forks_that_never_finish_a_large_record_hold_up_nobody_elses`.

**Cost.** A compute that waits for a turn holds its whole record in the host, up to 47 MiB, where it held 4 MiB.
