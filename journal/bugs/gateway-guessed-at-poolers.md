# The gateway guessed wrongly which clients were PgBouncer

**Found by** a model's outside test of [the fixes for logins](sound-logins-failed.md).

**Showed** with TLS, on a slow wake. psycopg 3.1 with `channel_binding=disable` timed out after 4 s, which it had not done before those fixes.
PgBouncer still dropped its login if its database had a `timezone` or `client_encoding`.

**Cause.** psycopg needs a byte every 2 s, and PgBouncer refuses a message's header without its body. The gateway sent each byte as a TLS record of its own,
and only four to a client whose login looked like PgBouncer's. The two can log in alike, so no guess is right.

**Fix.** The guess is gone. The gateway encrypts the whole message as one record, and sends that record byte by byte. psycopg sees its socket become readable,
and PgBouncer gets nothing from its TLS library until the message is whole.

**Cost.** None. With TLS 1.3, the signs of life last for 38 s instead of 27 s. Plain text has no such layer, so PgBouncer [still needs TLS](sound-logins-failed.md).

**Tests.** `drivers_that_try_no_other_gateway_after_a_timeout_outlast_a_slow_wake` and `so_does_pgbouncer`.
