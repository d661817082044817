# Abandoned reads had no limit

**Seen.** In an attack on [the fix for cancels](wait-for-storage-ignored-cancel.md). Code inside Postgres asked for
evicted pages and abandoned each request at once, 20,000 times a second. Its host grew by 210 MiB, and a page server by 360.

**Cause.** A compute has 64 places for reads. An abandoned one gave up its place, though it was on its way to a page server.

**Fix.** The host abandons no request before half a second has passed. The library itself waits a whole one.

**Test.** `a_request_that_is_abandoned_at_once_keeps_its_place_for_a_while`.

**Cost.** None.
