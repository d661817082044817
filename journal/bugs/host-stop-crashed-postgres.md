# An orderly stop of a host lost asynchronous commits

**Seen.** After `silt node stop` or SIGTERM, commits made with `synchronous_commit=off` were gone, if any other session
was reading from storage just then.

**Cause.** A stopping node drops the task of every connection, and a session ran on its gateway's. That closed the
backend's channel without cutting its client off. The backend exited at its next request, Postgres took that for a crash,
and the last flush could not be made.

**Fix.** Every session has a task of its own, and ends only through its compute. Also, if the host cannot log in for
the last flush, it still shuts Postgres down, which flushes too.

**Tests.** `a_host_that_stops_while_a_backend_reads_saves_asynchronous_commits`.

**Cost.** None.
