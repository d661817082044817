# Faults beside the fixes for logins

**Open.** Found by a model's outside test of those fixes. No further fix was tried.

| It shows as | Cause |
|---|---|
| psycopg with TLS and `channel_binding=disable` times out on a slow wake. This came with the fix for PgBouncer | `is_pooler` takes it for one |
| PgBouncer still drops a slow wake if its database has `timezone` or `client_encoding` | `is_pooler` does not take it for one |
| `app` is refused the 97th connection just after a plain role's login | the count of free places in `calls/logins.rs` |
| `silt psql --at` with another user fails if `PGOPTIONS` names the branch | that name lacks the LSN |
| `silt run` of a missing program exits with 101 if its output is closed | printing the error panics |
