# A source could take the operator's files into its tenant

**Seen.** A source replaced a catalog view by one that planted a link to `operator.token`. Root followed it, and uploaded the token.

**Cause.** Links were refused only in the first copy, and not after the source's Postgres had run on it.

**Fix.** `image/tree.rs` follows no link in any part of a path, and checks a file's owner once it is open. Without root, that
Postgres runs as the operator and could copy the token itself, so Landlock keeps it in its directory. `pg_basebackup`, whose
files and links a server names, can write only there too.

**Tests.** `no_link_that_a_sources_postgres_leaves_is_followed`, `a_sources_postgres_cannot_reach_the_files_of_its_user`.

**Cost.** Extensions must load from Postgres's installation, the system's directories or `LD_LIBRARY_PATH`.
