# A fresh read was stale if its transaction began within a request

**Showed** with `silt.fresh`: after `COMMIT AND CHAIN`, in `commit; select …`, and in `set silt.fresh = on; select …`. The manual listed these as limits.

**Cause.** A backend waited for the head only when it read a request outside a transaction, with the setting on already.

**Options.** Postgres has no hook before a statement's first snapshot. The hooks of the parser and the executor come too late for `REPEATABLE READ`, and the backend holds locks there
that redo may need. The callbacks at a transaction's end run with interrupts held, which the redo of `DROP DATABASE` waits for. But Postgres sends `CommandComplete` between
any two statements, after it has committed, and does so through a table of functions that it exports.

**Fix.** A backend notes whether its transaction has waited, and whether anything has arrived since the last wait. It looks at both when it is given a message, and after a `CommandComplete`
that more SQL follows. A procedure that turns the setting on and commits waits at that commit. A wait inside a transaction is followed by `AcceptInvalidationMessages`,
since Postgres takes those only as a transaction begins or locks a table, and would else run a function's old body.

**Cost.** A replica copies each request once more, with or without the setting. A request still waits at most once.

**Test.** `every_transaction_is_fresh_wherever_in_a_request_it_begins`.
