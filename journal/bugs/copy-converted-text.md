# A copy changed text by way of UTF-8

**Found by** a model's outside test of copies.

**Showed.** Two signs of EUC_JP arrived as one. An unassigned byte of WIN1252 failed the copy.

**Cause.** Rows travelled in the sessions' encoding, UTF-8.

**Fix.** `COPY` names the database's encoding on both sides. A table with hashed text still needs UTF-8, so the source tests that each of its rows would come back the same, and fails the copy if not.
Definitions get the same test, and need `--partial`.

**Other ways.** Converting only the hashed fields takes Postgres's tables of encodings in the client.

**Cost.** Two more conversions for such rows, unless the database is in UTF-8.

**Tests.** `text_keeps_its_bytes_or_fails_the_copy`.
