# A compute over twelve hours old needed a controller to use its third acceptor

**Seen.** An acceptor that had been down since a branch was first written came back 13 hours later, with no controller up.
It refused the timeline, so commits failed when another acceptor died.

**Cause.** Credentials that old may have outlived a deletion's tombstone, and only the catalog's word was taken that they had not.

**Fix.** A host renews its writers' credentials every half hour. Where that has failed, a majority of the members will do as
witnesses, since every deletion reaches a majority.

**Tests.** `an_old_compute_commits_with_an_acceptor_that_never_knew_it_and_no_controller` and
`old_credentials_bring_a_timeline_to_a_member_only_if_a_majority_has_it`.

**Cost.** Two reads of the catalog an hour for each writer. After twelve hours without any controller, an acceptor that has never
heard of a timeline, and finds a second member dead, cannot tell a live timeline from a
forgotten one, and still waits for a controller.
