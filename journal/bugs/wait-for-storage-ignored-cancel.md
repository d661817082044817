# A wait for storage ignored cancels

**Seen.** With page servers silent, a read, or a write that waited for room in the scratch, ignored `statement_timeout`
and `pg_terminate_backend` for the two minutes of `--read-timeout`, and kept its locks.

**Cause.** The library waited through every signal. Returning `EINTR` would not help, as Postgres then tries again.

**Fix.** After a second of waiting, the library looks at Postgres's flags for a pending cancel or termination. It has the
host abandon the request, which still gets its one reply, so the channel stays in step. With nothing of its own left on
the stack, it then calls `ProcessInterrupts`, so that the client gets the usual error.

**Tests.** `a_read_that_waits_for_page_servers_can_be_timed_out_and_terminated`,
`a_write_that_waits_for_room_in_the_scratch_can_be_timed_out`.

**Cost.** The library now uses symbols of Postgres's. Under a buffer's lock the error is "Operation canceled", not
57014. A wait in a critical section, or for an SLRU's write, is not cut short.
