# A reader gave its copy up for a deposed owner's manifest

**Seen.** By reading, and then in a test. A reader adopted a manifest that the catalog never confirmed, and dropped its own layers. The successor
swept that manifest's. With the deposed owner crashed and the acceptors' disks lost, that WAL was gone, and so was all that the reader had ingested after it.

**Fix.** An earlier tenure's manifest is a [hold](deposed-owner-drops-the-last-copy.md): its objects stay until the sweeper has uploaded as far.
A reader that saw it as the newest did so before the successor's first manifest, and so before the sweep's listing. When the reader then
adopts a manifest that has less, it ingests the difference again from those layers.

**Tests.** `a_reader_keeps_what_it_has_adopted_from_a_deposed_owner`, `a_reader_falls_back_if_what_it_has_adopted_is_swept`.

**Cost.** A sweep reads one manifest for each earlier tenure but the one that it started from. A deposed owner's orphans stay longer.

A reader cannot tell whether a manifest was confirmed, so it may let the timeline leave memory. A rescue then
[finds the manifest](rescue-misses-unconfirmed-uploads.md).
