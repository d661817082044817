# Five partial fixes for storage that are built, but not released

[The patch](unreleased-storage-fixes.patch) has them, with their tests. Those pass, but most end-to-end tests have not run with it, and nobody else has tried to break it.

| Bug | The fix | What it leaves, or risks |
|---|---|---|
| [A request goes to another store](bugs/put-goes-astray.md) | repeats a request that found nothing | stores that alternate; each miss takes two requests |
| [Versioning hides old editions](bugs/versioned-bucket-hid-the-newest-objects.md) | proves the listing whole, by a name that sorts last | counts of bytes stay low |
| [A misplaced manifest of 0.2](bugs/objects-believed-without-a-seal.md) | refuses one whose layers all lie elsewhere | emptied manifests; one whose layers are lost no longer opens from the cache |
| [A page server outlives a restore](bugs/page-server-outlived-a-restore.md) | ends it after more kinds of restore | a store that loses one object ends the server, with what only its memory holds |
| A moved shard stays a standby | ends that once it is owned | the time until its first upload |
