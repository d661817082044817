# A compute over twelve hours old needed a controller to use its third acceptor

**Seen.** An acceptor that had been down since a branch was first written came back 13 hours later, with no controller up.
It refused the timeline, so commits failed when another acceptor died.

**Cause.** Credentials that old may have outlived a deletion's tombstone, and only the catalog's word was taken that they had not.

**Fix.** A host renews its writers' credentials every half hour. That fails in a long outage of the controllers, so an acceptor also stores
when it last dropped a tombstone, and drops none while no controller is fit. Credentials that were new then
are as good as new ones: it would still have the tombstone. For any others, a majority of the members will do as witnesses, since every
deletion reaches a majority.

A first version stored the tombstone's own date. One that a slow clock had dated then went unnoticed, and credentials of any age could
revive its timeline.

**Tests.** `log/credentials.rs`, `a_disk_knows_since_when_it_has_forgotten_no_deletion`,
`a_tombstone_that_a_slow_clock_dated_is_not_forgotten_unnoticed` and
`old_credentials_bring_a_timeline_to_a_member_only_if_a_majority_has_it`.

**Cost.** Two reads of the catalog an hour for each writer, and one more table in an acceptor's index.
