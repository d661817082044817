# A running server's directory was imported, torn

**Seen.** From another PID namespace, the import copied a directory under load. The tenant had a state that the source never had.

**Cause.** It only signalled the process in `postmaster.pid`, and compared `pg_control`, which changes once in five minutes.

**Fix.** It lists every file's size and times before and after the copy, and refuses if any differ. If none does, the copy is
what a crash would have left.

**Test.** `a_directory_that_changes_while_it_is_copied_is_refused`, with the planted bug `import_ignores_changed_files`.

**Cost.** A second listing, and a second's wait if there is a `postmaster.pid`, for file systems with coarse times.
