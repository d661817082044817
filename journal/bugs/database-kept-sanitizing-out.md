# A fork's database kept sanitizing out

**Seen.** On a tenant that 0.1 made, `silt tenant sanitize` failed for any fork that had named a missing library in
`local_preload_libraries`, set a tiny `idle_in_transaction_session_timeout`, or made a database whose name is not UTF-8.
Until that fork was deleted, the tenant's past stayed open.

**Cause.** A database's owner can set those, and the command did not outrank them. A gateway took only UTF-8 in a startup packet.

**Fix.** The command outranks the libraries and both idle timeouts. A gateway passes on as bytes the values that it does not read.

**Test.** `an_owner_keeps_sanitizing_out_of_no_database`.

**A fork could still have itself refused**, as with a prepared transaction. So a first run that fails only on unprotected forks now counts for the tenant, which closes those forks and the past.
The test is `a_fork_that_fails_a_first_run_is_closed_with_the_past`.

**Cost.** A fork on which a first run fails by mishap is closed until the run is repeated.

**Left open.** Until an operator runs the command, the ways stay. To refuse forks' logins until then would stop every such tenant's CI at an upgrade.
To run it unasked would end production's sessions, and drop its event triggers.
No script shows that yet. In the recorded cluster of 0.1, `app` was refused `pg_execute_server_program`, and no recording has an imported tenant.
