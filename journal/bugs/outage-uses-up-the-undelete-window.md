# An outage used up the window for an undelete

**Found by** a model's outside test of branch management.

**Showed** when a tenant or a branch was deleted while two acceptors were away for the length of the window. No undelete worked meanwhile,
and all was purged seconds after they returned. The state that a restore keeps expired in the same way.

**Cause.** The window began with the request, but an undelete needs the row that is written after the fence.

**Fix.** The transaction that writes that row sets the window's end, and renews the kept state's time to live. The time in the request's answer
is a lower bound. A deleted tenant's window also begins anew if it ends while the deletion of a namesake holds the name.

**Cost.** One more read of the catalog when a branch is deleted and kept.

**Tests.** `what_a_change_keeps_gets_its_whole_time_however_long_the_change_waited`, `a_deleted_tenant_is_kept_while_the_deletion_of_a_namesake_holds_its_name`.
