# A bucket with versioning hid the newest manifest and edition

**Seen** on SeaweedFS 4.18 with versioning on. After 2,400 changes an old catalog passed for current and a revoked token worked. After 2,100 uploads a branch
could not be read. Both were found by listing a folder in which each new name replaces a deleted one.

**What the server does.** With 1,100 deleted names in a folder, it reads about as many entries as `max-keys` asks for, drops the deleted ones, and calls the
listing complete. It then goes on with the next folder. With `max-keys=8` it returned one live key of three. `start-after` gets past the deleted names, if one knows where they end.
Amazon's listings are reported to be right but slow there; that was not measured.

**Options.**

- *Start the listing after the last known name.* An old catalog knows only an old name, which is the case that matters.
- *The manifest's name in the catalog.* Readers must open a timeline while no controller runs.
- *One object that is overwritten with a condition.* It needs `If-Match`, which fewer stores and no directory have, and a late put must never lower it.
- *Names that count down, and a limit on the listing.* Chosen. No deleted name lies before the newest, and a fork makes no further request.

**The upgrade.** New names begin with `0-`, which sorts before every old one. So the same single listing says which kind a folder has, and only a folder with
nothing but old names is listed again, whole. An owner's first upload sweeps the old manifests, and a controller's first raise takes over from the old editions.
A migration that renamed everything would have visited every sleeping branch for no gain. What a server hides already, under old names, stays hidden until its markers expire.

**The other listings** are in the [internals](../../docs/internals/objects.md#listings). Archived WAL had the same fault, which would have made a rescue stop early. A sweep could see a layer and miss the hold that keeps it.
A wrong guess: that a listing which shows the owner's own manifest, the last name under its prefix, is whole. The cut is made for each folder, so the sweep now
puts a last name in the folder of layers. That costs a put and a listing, only when there is a layer to delete.

**The ids of starts are gone.** They shared the editions' folder, and could not count down. Since each copy names its raise, and each start makes a raise, they showed
only one thing more: two catalogs that start at the same moment. A controller now lists once after its first copy, which shows that too. The tests of sibling catalogs pass unchanged.
A listing has the eight newest copies, and eight late puts of a lost catalog did cover its successor's: it passed for current, which the ids had prevented.
So a check whose listing reaches no edition that the catalog has settled lists the whole folder (`nor_does_it_pass_if_all_its_puts_land_after_those_of_its_successor`).

**Tests**, on `silt_test_s3::QuirkyStore`: `layers/tests/store/versioning.rs`, `deleted_copies_hide_no_edition_in_a_bucket_with_versioning` and
`discarded_objects_hide_none_that_is_kept_in_a_bucket_with_versioning`.

**Left.** On such a server, hidden orphans are not deleted, and a tenant's stored bytes are counted too low.

A further, partial fix was [built, but not released](../unreleased-storage-fixes.md).
