# An import took a backup that was cut short

**Found by** a model's review of the known issues.

**Showed** as an import that succeeded with 48,000 of 100,000 rows, from a base backup that `pg_verifybackup` refused.

**Cause.** We held that no file records a relation's length. A backup's manifest does, and nothing read it.

**Fix.** Each file of data that the manifest lists must have its length and checksum. The manifest counts only beside the `backup_label` of the same
backup: it stays in a directory that has since run, and later backups copy it. `pg_verifybackup` itself was not used, since it also refuses an
edited configuration and added files.

**Left.** Without a manifest, a file that was cut at a page's end looks like one that a vacuum shortened, and is taken as Postgres takes it.

**Cost.** A backup with checksums in its manifest is read once more for each attempt at a copy. Not timed.

**Test.** `a_backup_is_held_to_its_manifest_until_it_has_run`.
