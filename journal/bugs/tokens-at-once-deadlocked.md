# Tokens for one branch deadlocked when made at once

**Found by** a model's review of the fix for [masked values in statistics](token-read-masked-values.md).

**The fault.** Of three requests with the same `from`, two got a 503.

**The cause.** Each ran `VACUUM FULL`, which locks one catalog while it reads others.

**The fix.** A compute takes such calls in turn. An advisory lock was not chosen, since a tenant could hold it.

**The cost.** A request waits for those before it.

**Test.** `tokens_for_one_branch_can_be_made_at_once`.
