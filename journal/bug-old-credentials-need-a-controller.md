# A compute over twelve hours old needed a controller to use its third acceptor

**Seen.** An acceptor that had been down since a branch was first written came back 13 hours later, with no controller up.
It refused the timeline, so commits failed when another acceptor died.

**Cause.** Credentials that old may have outlived a deletion's tombstone, and only the catalog's word was taken that they had not.

**Fix.** A majority of the members will do too, since every deletion reaches a majority. Renewing the credentials was not
chosen, because that needs a controller.

**Test.** `old_credentials_bring_a_timeline_to_a_member_only_if_a_majority_has_it`.

**Cost.** None. If a second acceptor dies before the first has returned, the returning one cannot tell a live timeline from a
forgotten one, and still waits for a controller.
