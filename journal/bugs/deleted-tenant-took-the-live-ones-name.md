# A restore gave a live tenant's name to a deleted one

**Found by** a model's review of the fix for [later branches](lost-catalog-lost-later-branches.md).

**Problem.** A tenant was made, deleted and made again after the snapshot. The deleted one came back under the name, and took writes.

**Cause.** The first tenant to be adopted got the name.

**Fix.** The newest gets it, as with branches.

**Left.** Records do not show an undelete, so the newest gets the name even if an older one had taken it back.
A newest one that never had a writer has no record, so the name then goes to the deleted one.

**Test.** `the_newest_tenant_of_a_name_gets_it_back`
