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

[Witnesses](../catalog-witnesses.md) have since narrowed this to outages in which a controller has no lease, or they are silent too.

**A deletion as evidence** was weighed, and not built. A full store still takes deletions, so each raise could put a spare object, and a revocation that cannot be confirmed could delete it.
But a missing object names no raise. The true catalog must pass although it is missing, so it must record the deletion first, and then so does every later copy: one object marks one change.
A stock of them runs out, cannot be refilled in a full store, and is of no use in one that is down. The revocation must act then too, so the fault would only be rarer.

Sizes, and actions such as a stop or an upload, also still succeed on an unconfirmed branch. An operator needs them to make room in a full store,
so making them wait was not tried: `a_copy_that_lacks_a_fork_which_a_stop_has_shown_is_refused`.
