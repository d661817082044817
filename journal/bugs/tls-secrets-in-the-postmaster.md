# A session's TLS secrets stayed in the postmaster

**Problem.** A session's traffic secrets came in the message that the postmaster reads. A search of each process's memory for a client's logged
secrets found them there after the fork. In that trial the next login overwrote them, but only by chance, and a parallel worker that is forked
before it inherits them. Whoever could read that worker's memory, and reach the network, could have read or continued another role's session.

**Fix.** The host writes the keys into the session's channel before it hands that over, and the backend reads them after the fork. Wiping the
postmaster's copies was rejected, since it cannot reach those on the stack or in registers.

**Cost.** One write and one read for each login, and no wait. A postmaster that cannot fork still reads the keys, to send its refusal. That session has carried only its login.

**Test.** `only_its_own_backend_knows_a_sessions_secrets_needs_root`.
