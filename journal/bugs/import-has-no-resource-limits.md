# A hostile source could use up the importing machine

**Open** for the disk.

**Seen.** A process that was started from the import's Postgres had the importer's own resource limits and control group, and outlived that Postgres.
No machine was actually exhausted.

**Cause.** The import confined what a source's code can reach, with Landlock and a filter of system calls, but not how much it takes.

**Fix.** That Postgres runs in single-user mode, so it gets an `RLIMIT_NPROC` of zero. Any other number would count all of the user's processes, and fail on a busy machine.
With one process, `RLIMIT_AS` bounds its memory, shared mappings too: half the machine's, and at least 4 GiB. A file may have 2 GiB. None of this takes a privilege, as a control group would.

**Left open.**

- A limit on disk would refuse sound sources. A server's backup has no known size, and replay of a short `CREATE DATABASE` record copies a whole database.
- The command keeps all that this Postgres prints in memory.
- A standby's recovery needs a shell for `restore_command`, so it may start processes. It runs none of the source's SQL.
- The kernel does not hold root to `RLIMIT_NPROC`, which matters only where root cannot become another user.

**Cost.** An extension that starts a thread as it is loaded cannot do so there.

**Tests.** `a_sources_code_starts_no_process_and_has_bounded_memory`. `a_sources_code_gets_only_a_share_of_the_importing_machine` is expected to fail: it writes several times its own size.
