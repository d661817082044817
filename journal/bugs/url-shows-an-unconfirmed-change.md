# A URL, a position or an export could show a change that an old catalog then undid unnoticed

**Seen.** While puts failed, a fork, a restore or a new password was answered as `unavailable`, yet the API gave that branch's URL, position, pages and
export. A backup from before passed for current, so a branch that had been read was gone, or its URL no longer worked.

**Cause.** These reads were exempt from [the wait that lists have](read-shows-an-unconfirmed-change.md). A row in `unconfirmed/` did not say
what had changed, so a new history window would have taken all of a tenant's URLs away.

**Fix.** A change of settings, such as protection, a time to live or a tenant's limits, is noted under a key of its own. These five reads
overlook that key, and wait for every other change to the rows that they read. `--unconfirmed` skips the wait. A login needs no check:
a new password, and that of each position of a new timeline, comes only from these reads or from a confirmed answer.

**Tests.** `a_copy_that_lacks_a_fork_whose_position_was_given_is_refused` and
`no_url_position_or_export_shows_a_fork_a_restore_or_a_password_that_is_unconfirmed`.

**Cost.** Each of these reads waits for the catalog once more, and for a raise if it meets a fresh change. While object storage takes no puts, they fail
for such a branch, so the URL after a rotation takes `--unconfirmed`. Other reads of a row ask for two keys, side by side.
A fork's past from before it was forked waits for its parent's changes too.

**A regression, mended.** A time on a timeline of 0.1 is checked against all of the tenant's branches, so any fork or expiry took such URLs away during
an outage. That scan no longer counts as shown: `a_time_on_a_timeline_of_the_first_release_waits_for_no_change_to_another_branch`.

**Open.** A refusal still shows an unconfirmed revocation, rotation or deletion: `a_copy_that_lacks_a_revocation_which_a_refusal_has_shown_is_refused`.
While object storage does not change, the catalogs from before and after both pass for current. So either the old secret keeps working through the
outage, which is worse for one that has leaked, or its holder sees it stop. To refuse a token as `unavailable` would only rename that, and have clients
retry with it; a gateway cannot even tell an old password from a wrong one. Neither was built.

This does not show that no fix is possible, only that none is while puts to object storage are the only evidence. A full store still takes deletions, so
deleting an object that was put ahead could mark a raise. In any outage of the store, a majority of acceptors could keep the edition. Both change what a
controller checks at its start, and a revocation would still have to take effect when that evidence cannot be left. Neither was tried.

Sizes, and actions such as a stop or an upload, also still succeed on an unconfirmed branch. An operator needs them to make room in a full store,
so making them wait was not tried: `a_copy_that_lacks_a_fork_which_a_stop_has_shown_is_refused`.
