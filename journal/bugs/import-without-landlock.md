# Without Landlock, an import ran a source's code among its user's files

**Seen.** With Landlock's calls filtered out, as on an old kernel, what worked on a source's copy wrote outside its directory. The source's
Postgres runs as the operator unless that is root, and `pg_basebackup`, whose files a server names, always does.

**Cause.** The confinement took whatever the kernel had, even nothing, and did not say so.

**Fix.** The import is refused there.

**Test.** `nothing_works_on_a_source_where_the_kernel_has_no_landlock`.

**Cost.** An import needs Linux 5.13 with Landlock enabled.

**Held.** With Landlock, a source's planted link still does not reach the operator's token. No kernel without it was tried.
