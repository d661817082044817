# A copy that was never opened was restored without its `main`

**Found by** a model's outside test of the fix for [later branches](lost-catalog-lost-later-branches.md).

**Seen.** A tenant was copied over SQL after the snapshot. A restore of the catalog brought back the branch that it had been loaded in, and its forks, but no `main`.

**Cause.** Only a timeline with a writer has a record. A copy is written on another branch, and `main` becomes a fork of that.

**Fix.** A replacement by a loaded branch adds the replaced one's rows to the loaded one's record, and a restore adopts both. Earlier releases pass over the addition.

**Not chosen.** An object of its own would say that `main` has had a writer. Making `main` up during the restore would change its URL, and pass half a load off as whole.

**Cost.** Such a replacement makes one get and one put, and waits up to 5 s for them. If they fail it succeeds all the same, and the copy is safe from the next snapshot on.

**Test.** `restored_catalog::so_does_a_copy_that_was_never_opened`
