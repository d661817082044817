# Forks kept `main` from waking

**Seen.** Two forks copied and dropped a large database forty times. While that was ingested, `main` took no connection.

**Cause.** A follower took both of its tenant's turns, and kept them and its room for log for a whole fetch, whatever that
cost.

**Fix.** A turn lasts one batch, or 2 MiB of a copy, and is not held while waiting for memory or disk. The second is taken
only for one append, and only if no sibling waits. Before a copy the follower gives back the log that follows it.

**Test.** `a_forks_copy_that_takes_for_ever_does_not_keep_main_from_waking`.

**Cost.** The log after a copy is fetched again.
