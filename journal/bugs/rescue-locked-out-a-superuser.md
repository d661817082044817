# A rescue locked production out if `app` was a superuser

**Found by** a model's review of the fix for [rights that came back with the past](past-opened-a-superuser.md).

**The fault.** After a rescue that lost nothing, `main`'s URL was refused.

**The cause.** The check read the count of rewinds, which includes rescues for the sake of tokens.

**The fix.** A branch also counts its rescues, and the check leaves them out. Only an operator rescues, and cannot choose the moment. If the loss that the
operator accepts includes an `ALTER ROLE app NOSUPERUSER`, that is undone like any other lost commit, a `REVOKE` for one.

**The cost.** A field in the branch's row. If a controller of 0.2 drops it, or did the rescue, the rescue counts as a restore.

**Test.** `production_logs_in_after_a_rescue_although_app_is_a_superuser`.
