# Compiled queries called the functions that Silt had replaced

**Showed.** On a read-only URL, `pg_last_wal_replay_lsn()` beside a costly count named an LSN 120 bytes too late, and a fork there had a later row. A model's outside test of what Silt assumes of Postgres found it.
With `jit_above_cost = 0`, `pg_control_system()` also gave the identifier that all tenants share, and `inet_server_addr()` was null behind a relay.

**Cause.** The library changes entries of `fmgr_builtins`. The JIT compiler does not use that table: it calls a built-in function by the name in `pg_proc.prosrc`.

**Fix.** `needs_fmgr_hook` says yes for each function that this process has replaced. Compiled code then calls `fmgr_security_definer`, which looks in the table. Postgres asks that hook about a built-in function only when it compiles.
A failure to make the table writable, which was ignored, now ends the session.

**Cost.** A compiled call of a replaced function takes a detour. Among them are `nextval` and `setval`, until the compute first changes an unlogged relation.

**Tests.** `it_has_replayed_just_up_to_its_lsn`, the tests of `tls/identity` and the test of draws in `compute/unlogged_forks` also run compiled. The last passed before the fix too, since a check of the sequence's lock backs those wrappers up.
