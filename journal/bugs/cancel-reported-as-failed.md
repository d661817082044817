# With TLS, a cancel that worked was reported as failed

**Cause.** The gateway closed the socket without TLS's `close_notify`. libpq 17 and later send a cancel over TLS, and take an orderly close for its only answer.
Earlier ones send it in plain text, so tests with psql 15 saw nothing.

**Fix.** The gateway shuts TLS down after a cancel, and after a refusal too. Relayed sessions already did.

**Test.** `a_cancel_ends_with_an_orderly_close_of_tls`.
