# A rescue missed a deposed owner's uploads

**Seen.** By reading, and then in a test. A deposed page server uploads and crashes, its successor writes a manifest, and two acceptors lose their disks.
The WAL is in object storage, but the rescue gave it up.

**Cause.** It asked only the catalog, the acceptors and the page servers' memory. Nobody looked at a manifest that a successor's outranks.

**Fix.** The rescue lists each shard's manifests. If one goes beyond the catalog's position, the owner uploads what it has, becomes a reader of
that manifest, and takes the shard back, which [ingests the difference again](reader-adopts-a-deposed-owner.md). If those layers are gone or
damaged, it keeps what it had.

**Tests.** `a_rescue_keeps_an_upload_that_a_successor_s_manifest_outranks`,
`another_server_can_salvage_what_a_reader_has_adopted_from_a_deposed_owner`.

**Cost.** A rescue pays a listing for each shard and a get for each tenure, and needs a page server if it finds more. The list that it shows
beforehand does not count such uploads, so it may keep more than it said.
