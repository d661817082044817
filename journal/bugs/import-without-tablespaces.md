# An import of a tar backup left out its tablespaces

**Seen.** An unpacked `pg_basebackup --format=tar` was "Imported", and the tables in its tablespaces could not be opened.

**Cause.** Such a backup has `tablespace_map` in place of links. The import ignored it, and never looked for missing files.

**Fix.** Each tablespace of the map must be under `pg_tblspc`, and the refusal says which link to make. The map is not
followed: it names the original's directories, which may still be live. After recovery, every permanent relation must have a file.

**Test.** `a_directory_that_lacks_some_of_its_data_is_refused`.

**Cost.** One link to make by hand for each tablespace of such a backup.
