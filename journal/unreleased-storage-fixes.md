# Three partial fixes for storage that were built, but not released

They were dropped, since none closes its bug. Commit `0a3459b5` has them with their tests, as `journal/unreleased-storage-fixes.patch`. Those pass, but most end-to-end tests have not run with it. A second model read them.
It found no fault in the first, but could not run the end-to-end tests on S3 in time. The other two can stop a sound cluster.

| Bug | The fix | What it leaves, or risks |
|---|---|---|
| [A request goes to another store](bugs/put-goes-astray.md) | repeats a request that found nothing | stores that alternate; each miss takes two requests |
| [Versioning hides old editions](bugs/versioned-bucket-hid-the-newest-objects.md) | proves the listing whole, by a name that sorts last | a current catalog from before 0.2 is refused too, until the bucket's delete markers are removed; counts of bytes stay low |
| [A page server outlives a restore](bugs/page-server-outlived-a-restore.md) | ends it after more kinds of restore | a store that loses one object ends the server, with what only its memory holds |
