# An old controller took a backup from before the upgrade for the true catalog

**Seen.** By reading, and then with the real programs of `e8872cd` and `76ae5b6`. An old controller exits on an upgraded catalog, so an operator who wants to go back
is likely to restore only the catalog. The old controller then started and served, without the branches made since. Its queued
expiries and cleanups could have deleted objects that the true catalog needs.

**Cause.** The copies of the catalog's edition got new names. Earlier releases skip those or list another folder, so they saw no later edition.

**Options.**

| Option | Why not, or why |
|---|---|
| Also put each copy under its old name | A second put for every change, for good |
| Change the `cluster` object | Controllers would take the store for another cluster's, and advise an empty one |
| One huge edition in the first releases' folder | The refusal would advise `--lost-catalog-edition`, which lets the old program in |
| An object there that is not a number | All three releases read that folder at their start, and exit with the object's name. No flag overrides it |

**Cost.** One put, as a migration. It runs in the background, since a full store must not keep the controller from starting.

**Test.** `object_storage_shuts_out_an_old_controller_that_is_started_on_a_backup`.
