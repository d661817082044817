# An adopted branch overwrote its deleted self

**Found by** a model's outside test of the operator's tools.

**Seen.** A branch was deleted in the snapshot, and then undeleted, restored and written. After a restore of the catalog, deleting the live one destroyed the deleted one.
An `undelete --as` since the snapshot left two live branches with one id.

**Cause.** An undelete keeps a branch's id, and so did the adoption if the name was free. A deleted branch's key is its name and id.

**Fix.** After adopting, a restore leaves each id to the row with the latest timeline, which is the one that later forks and tokens mean. The others get new ids. URLs do not depend on the id.

**Not chosen.** Looking for a twin at each adoption reads all of a tenant's branches for each one that is adopted.

**Cost.** Accepting a loss reads all branches once more. A fork of the earlier twin cannot be reset to it, as in the lost catalog if the name had changed.

**Left.** Twins from an earlier restore stay until the next. No numbered release adopts branches.

**Test.** `a_branch_that_was_undeleted_since_shares_its_id_with_no_earlier_self`
