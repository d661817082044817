# A time's URL ended within the history window

**Found by** a model's outside test of the core.

**Seen.** On a branch that had long been idle, the read-only URL of a recent time was soon refused as "not kept". A new URL of that time worked.

**Cause.** The URL named the last commit before the time, and the horizon passes that for the end of an upload.

**Fix.** While a time is within the window, the horizon goes no further than the last upload before it. If that ends after the commit, the URL names that end, or the fork point if that comes first.
A page server must confirm that no commit lies between, and the acceptors' dates that it was saved by the time. If either cannot, the URL names the commit as before.

**Rejected.** A horizon that stops at a commit would never free what an idle branch vacuumed or rolled back. Waking an old URL at a later LSN would change what the URL of an LSN shows.

**Cost.** Such a URL shows what was done outside transactions between the commit and the upload, such as a `nextval` that was rolled back, and a fork of the time does not until the commit has left the window.
Another such test saw a sequence's `last_value` of 33 against 1, and no row that differed. That stays open.
Fetching it takes up to two more reads of the catalog for each timeline back to the commit, and on an idle branch a second look at the dates.

**Test.** `the_present_time_works_after_the_last_commit_has_left_the_window`.
