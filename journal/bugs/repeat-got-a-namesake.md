# A repeated request was answered with a namesake

**Found by** a model's outside tests of the clients.

**Seen.** A fork was deleted, and another took its name. A repeat of the first request got the second fork's URL. Nothing was changed twice.
Once that was mended for forks, the same showed for a reset, a restore, a rotation, an undelete, a protection, an update, and a tenant's creation.

**Cause.** A receipt said only that the request had taken effect, so the repeat went by the name.

**Fix.** Each request that answers with a branch, a tenant or a compute notes the branch's or tenant's id in its receipt, and a repeat that finds another gets "not found".
The receipts of a restore, a rotation and a takeover already use that field, in ways that 0.2 reads. They put the ids in a second receipt, under the inverted key, which 0.2 ignores and expires.

**Cost.** One more row for an hour for those three, and one more read of the catalog for a start through the API. Nothing for a fork or a login.

**Left.** While a controller of 0.2 writes the receipt or answers the repeat, it goes by the name.

**Tests.** `a_repeated_fork_is_not_answered_with_a_later_namesake`, the controller's `tests/repeats.rs`, and `a_repeated_request_changes_nothing_even_after_later_ones`.
