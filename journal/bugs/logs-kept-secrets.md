# A branch's log kept passwords, and showed an operator's statement to the tenant

**Found by** a model's outside tests of access and of known limits.

**The faults.** The password of a failed `CREATE ROLE` was in `silt logs` and in object storage. In a deadlock with `admin`, the tenant's token read that session's statement.

**The cause.** The log was saved as Postgres wrote it. The backend that finds a deadlock logs all its statements, on its own pipe.

**The fix.** A controller redacts each log before it saves or shows it, which covers hosts of 0.2 too. It withholds the rest of a message from where a password begins, and what
that statement's syntax error quotes. It does not look for the password's end: the statement may not parse, or be quoted in another. A deadlock's statements are for operators only.
A log that 0.2 saved is rewritten when it is next read. A host's own debug log no longer has clients' messages.

To log no statements was not chosen, since they explain failed runs.

**The cost.** What follows a password in the same message is lost. A tenant sees only the failed one of its own statements in a deadlock. A secret that nothing marks as one stays.

**Tests.** `security::logs`, and those of `server_logs::redaction`.

**Also open.** A model's outside test of the clients found that assignments in PL/pgSQL, and the details of JSON errors, match no pattern. No fix was tried.
