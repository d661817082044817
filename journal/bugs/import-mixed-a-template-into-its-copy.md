# An import mixed a template's later changes into its copy

**Showed.** During the backup of a standby of Postgres 18, the source ran `CREATE DATABASE … STRATEGY FILE_COPY` and then updated the template. The import succeeded, and the copy's table had 14,025 rows in place of 14,000.

**Cause.** The WAL only says to copy the directory. Recovery copies it as the backup has it, which here was after the update. Postgres's manual lists this among the caveats of base backups, and nothing detects it.

**Fix.** The import of a running server reads the WAL anyway. It now refuses a record that changes a page in a directory that was copied before, unless that record only keeps hint bits, or follows the record that ends the backup.
A directory that has a `backup_label` gets the same check.

**Cost.** The WAL does not say when the backup read the template, so a backup that had it in time is refused too. Such a directory's WAL is read once more.

**Tests.** `a_template_that_changes_after_its_files_were_copied_is_refused`, and `so_is_a_directory_with_such_a_backup_unless_the_template_changed_only_after_it`.
