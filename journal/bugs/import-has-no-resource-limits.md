# A hostile source can use up the importing machine (open)

**Seen.** A process that is started from the import's Postgres has the importer's own resource limits and control group, and outlives that Postgres.
No machine was actually exhausted.

**Cause.** The import confines what a source's code can reach, with Landlock and a filter of system calls, but not how much it takes.

**Not fixed.** These were considered, and none was built:

- A limit on disk would refuse sound sources. A server's backup has no known size, and replay of a short `CREATE DATABASE` record copies a whole database.
  `RLIMIT_FSIZE` bounds one file, and not their number.
- `RLIMIT_DATA` bounds one process, and not shared memory. `RLIMIT_NPROC` counts all of a user's processes, so a low one fails an import on a busy machine.
- Refusing `clone` would stop a standby's recovery, which runs `restore_command`, and extensions that start threads.
- A control group would bound memory and processes, but an importer that is not root seldom may make one, and it leaves the disk.

So the operator must set the limits, with a container and a volume for `--work-dir`.

**Test.** `a_sources_code_gets_only_a_share_of_the_importing_machine` is expected to fail. It starts one `sleep`, and compares its limits with the importer's.
