# Opening a sleeping tenant beside its start

A tenant that is only in object storage was opened by its compute's first read. That waited for a listing, the
check of the store's mark, the manifest, a directory and a block: five requests in series, or 100 ms if S3 is 20 ms away.

**The roofline** is three: a manifest's name is known only from a listing, and a layer's only from the manifest.

| Change | Gain by itself |
|---|---|
| The controller has the owner open the tenant as soon as it knows the lineage and the routes | the opening overlaps the catalog's commit, the fork's confirmation and the call to the host |
| The manifest is read while the mark is checked | one request in series, by a test with a paused clock: 60 ms became 40 |

The second is as safe as before. The answer still waits for the mark, which never covered the manifest's read, and no manifest's name has two contents.
A read joins the download of a layer's directory, so a small layer, whose directory and blocks share a chunk, is at the roofline.

Not tried: keeping the manifest's name in the catalog, which would save the listing, but add a catalog read to each start and miss unconfirmed uploads.
