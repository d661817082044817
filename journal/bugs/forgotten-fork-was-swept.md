# An upload deleted the objects of a fork that an old catalog lacked

**Seen** by reading. The runbook says that later branches' objects are kept when an old catalog is accepted. But if a page server still
had such a branch open and uploaded it, the controller deleted them all. Acceptors had long trimmed that WAL.

**Cause.** A missing row was taken as proof that the timeline had been reclaimed.

**Fix.** The sweep spares a timeline whose first members are still in object storage. A reclaim deletes those before the row.
Earlier releases stored none, so a catalog also records that it was accepted as old (`lost-edition/`). Then an upload to a timeline with no row asks for no sweep.

**Tests.** `an_upload_to_a_fork_that_an_old_catalog_lacks_deletes_none_of_its_objects`,
`nor_does_an_upload_to_such_a_fork_whose_first_writer_was_never_announced`.

**Cost.** One GET for each such sweep. In a cluster that has accepted an old catalog, a layer that is uploaded over a minute after its
timeline was reclaimed stays until its tenant is purged.
