# A cleanup ended the refusal of a misread index

**Showed.** A cluster of `b6066dac` stored [premature images](../premature-images.md) of several kinds of index, and its computes inserted into the wrong copies, on the branch and on a fork.
After the upgrade those pages were refused, and `silt scrub` named them. After the next cleanup the scrub found nothing, and `WHERE v = ...` missed a committed row with no error.
A model's outside test of the change found it, before any release had it.

**Cause.** A page is refused only if its chain has a record after those that the image has taken in. A cleanup replays a chain up to one kept position, such as a fork's.
There it saw no such record, and stored the right page. The later records, which count the entries of the wrong page, were then replayed on that, and nothing was left to tell.

**Fix.** A value that is to be stored as an image counts as having later records, since a cleanup sees neither a fork's nor those beyond the position. So such a premature image stays until the index is rebuilt.

**Cost.** A cleanup no longer mends such a page that nobody has written to. It is refused after its next write, until the `REINDEX` that the scrub asks for anyway.

**Test.** `a_cleanup_leaves_a_misread_index_refused_to_later_records_and_to_forks`. The test that a cleanup stores the right page had used that index, and now uses the table.
