# A restore by the command line of 0.2 adopted nothing

**Found by** a model's outside test of the upgrade.

**Seen.** All nodes were upgraded, but 0.2's `silt catalog restore` filled the catalog. A later, written branch was gone, and no deletion was held.

**Cause.** The program that restores also accepts the loss, and controllers took that for finished.

**Fix.** It counts as finished only once deletions are held, or a controller has raised the edition since. So the first start accepts it again, and none does after a release.

**Cost.** One read of the catalog at each start. If a controller of 0.2 starts first, the restore stays as 0.2 makes it.

**Test.** `a_loss_that_an_earlier_release_has_just_accepted_adopts_and_holds_once`
