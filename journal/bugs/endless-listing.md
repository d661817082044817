# A fork could make its host list billions of files

**Seen.** 14 KB of well-formed WAL from a hostile fork took its host to 1.8 GiB, at every later listing of that database.

**Cause.** A record that names the last block makes a relation 32 TiB long, which is 32,768 files. The host built the listing of
a directory whole, and so did an export.

**Fix.** A listing ends after the relation that takes it to 4,096 files, and says where to go on. The library gathers the
parts, within the compute's own memory. An export counts the files first, lists them again as it writes them, and refuses
a branch of over 1 PiB. A cap on the whole directory would have refused honest databases with very many tables.

**Tests.** `endless_relations_are_listed_one_at_a_time_and_not_exported`,
`an_export_has_every_file_of_a_directory_that_takes_several_listings` and `a_directory_that_takes_several_listings_has_all_its_files`.

**Cost.** One request for every 4,096 files of a directory. An export reads the lengths of relations twice.
