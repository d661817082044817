# A source's code could change files' modes and write System V memory

**Seen.** Code that ran in an import's Postgres made its user's private file writable for all, and wrote to another program's segment.

**Cause.** Landlock governs neither, and the import's own filter named only sockets.

**Fix.** That Postgres gets the allowlist of a compute's sandbox, and the preloaded library answers for its one segment. An IPC
namespace would have needed privileges that a container lacks.

**Test.** `a_sources_code_changes_no_files_mode_and_reaches_no_system_v_memory`.

**Cost.** An import needs `/proc`, through which Postgres loads the library.
