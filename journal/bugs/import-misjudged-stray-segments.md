# An import dropped an index's stray segment, and refused one of an unfinished index

**Seen.** With a GIN index's posting tree moved into a second segment, after a short first one, the import said "Imported". A scan then failed with
"could not read block 2". And a sound base backup was refused: it had copied a GIN index's first segment early in its build, and the second one later.

**Cause.** [The rule for stray segments](import-took-what-postgres-ignores.md) guessed twice. It took a page without items for empty, but GIN, hash, BRIN and bloom
keep data elsewhere in a page. And it took a first file for proof of a relation, but an unfinished index has one, and no WAL yet that would fill it.

**Fix.** A segment is blank only if each page is all zeros, or a heap page with no line pointer in use, which is all that a vacuum truncates.
For any other the import asks the database's `pg_class`. If no relation has that file, the segment is named and left behind. Otherwise the source is refused.

**Tests.** `a_stray_segment_of_an_index_is_refused_though_its_pages_have_no_items`,
`a_stray_segment_of_a_relation_that_was_never_committed_is_named_and_left_behind`, `a_stray_segment_of_a_shared_catalog_or_in_a_closed_database_is_no_orphan`.

**Cost.** The copy's files are listed twice, and Postgres starts twice more for each such segment. Not timed.
Two strays that hold nothing of value were still refused at first: that of an invalid index, which `CREATE INDEX CONCURRENTLY` has in
`pg_class` while it builds, and one that an interrupted `ALTER DATABASE SET TABLESPACE` left in another tablespace. Both were seen with files placed by hand.
The import now also asks for `indisvalid` and the tablespace: `a_stray_segment_of_an_invalid_index_or_in_another_tablespace_is_left_behind`.
A copy that lacks the end of a relation, with no segment after it, is still taken as Postgres takes it, unless [a manifest](import-took-a-cut-backup.md) has its length.
