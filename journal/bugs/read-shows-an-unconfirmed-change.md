# A read could show a change that an old catalog then undid unnoticed

**Seen.** While puts fail, a change takes effect and [is not confirmed](old-catalog-passes-for-current.md). A listing showed it all the same.
If the catalog was lost before the next raise, a backup that lacked the change passed for current. No commit was lost that way,
since a first writer waits for the confirmation.

**Cause.** Only the answer to the change waited for a raise.

**Fix.** Each change to a tenant, a branch, a token or an audit log commits a row in `unconfirmed/`, which goes once a later edition is in object
storage. A `GET` notes the rows and prefixes that it reads. If one has such a row, it waits for a raise, or fails as `unavailable`.
`silt --unconfirmed`, or the header `silt-unconfirmed: true`, skips that, and the error says so.

Logins, tokens, sizes and nodes still go by what is in effect. URLs, positions, pages, exports and computes did too, and were
[mended later](url-shows-an-unconfirmed-change.md).

**Failed attempt.** The same without the option was undone. One `silt run` on a full store took away the list from which an operator chooses what to purge.
Finer marks cannot mend that: while object storage does not change, the catalogs from before and after a change both pass for current.

**Tests.** `a_copy_that_lacks_a_change_which_a_read_has_shown_is_refused` and the next in `controller/src/tests/confirmations.rs`, and
`a_list_that_cannot_be_confirmed_names_the_way_to_see_it_and_branches_stay_in_reach`. `while_nothing_is_confirmed_a_run_leaves_no_fork_and_a_purge_frees_its_space`
now lists with the option.

**Cost.** A change writes two or more further rows, which a commit in the background deletes. A read waits for the catalog once more, and for a raise
if it meets a fresh change. A purge of namesakes takes a quarter fewer in each transaction. While object storage is down or full, these fail
without the option, which the console lacks:

| After an unconfirmed | These reads fail |
|---|---|
| change to a branch, also its expiry | that branch, the list of its tenant's branches, and that audit log |
| change to a tenant | the list of tenants, that tenant, its branches and its audit log |
| change to a token | the list of tokens, and its audit log |
