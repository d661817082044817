# A deposed compute went on answering a running request

**Seen.** With its host paused, a request went on taking snapshots and sending old rows, 25 s after a new compute had
replaced them, and without limit.

**Cause.** A backend checked the lease only when it read from its client. Ending a running request was left to the host.

**Fix.** It also checks before each write to its client. Postgres's handler of SIGQUIT writes too, and may have
interrupted a request to the host; it then sends nothing. The lease has [since been replaced](frozen-host-keeps-its-lease.md).

**Tests.** `a_running_query_sends_nothing_that_it_read_after_its_host_was_paused`.

**Cost.** A query that runs for over a second waits for a round trip to the acceptors before it answers, at most once a
second. Without a majority it now gives no answer, where it had ten seconds to finish.
