# A read-only URL from within a repair entered closed databases

**Seen.** A read-only URL at a position within [the repair of BRIN indexes](upgrade-and-copied-brin-map.md) logged in to a database
that had `ALLOW_CONNECTIONS false`. So did a fork from within `silt tenant sanitize`, and the branch's own URL while that ran or after it was killed.

**Cause.** PostgreSQL 15 lets no session into a closed database, so both open them all and close them afterwards. The history
keeps the states in between, and a reader cannot change them.

**Fix.** The statement that opens a database also sets its connection limit to zero, which only superusers pass. Its label keeps
the former limit. So Postgres itself refuses, in every state, and no login pays for a check. `silt diff` takes such a database for closed.

**Tests.** `a_read_only_url_from_within_a_repair_enters_no_closed_database`, `no_state_from_within_sanitizing_opens_a_closed_database`.

**Cost.** In such a state the refusal says "too many connections". In a fork from within a sanitizing, the owner opens the
database with `CONNECTION LIMIT`, and the next sanitizing closes it again.
