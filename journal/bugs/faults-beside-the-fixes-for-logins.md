# Faults beside the fixes for logins

**Open.** Found by a model's outside test of those fixes. No fix was tried for these two.
It also found that [the gateway guessed wrongly at PgBouncer](gateway-guessed-at-poolers.md), and that [a failure's exit code could be 101](closed-output-changed-a-failures-code.md).

| It shows as | Cause |
|---|---|
| `app` is refused the 97th connection just after a plain role's login | the count of free places in `calls/logins.rs` |
| `silt psql --at` with another user fails if `PGOPTIONS` names the branch | that name lacks the LSN |
