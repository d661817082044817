# An acceptor that was away for a day revived deleted logs

**Seen.** A tenant was purged while an acceptor was down. That one returned after 25 hours and copied the tenant's WAL to its
peers. All three then kept it for good.

**Cause.** Peers whose tombstones had expired looked like laggards, and catching up came before the first report to a controller.

**Fix.** An acceptor starts a catch-up only if a majority knows the timeline, a member has its tombstone, or the catalog has it.

**Tests.** `a_log_that_most_members_have_forgotten_is_not_copied_back_to_them`.

**Cost.** One more round of polls for each catch-up. A log that was revived before this fix stays.
