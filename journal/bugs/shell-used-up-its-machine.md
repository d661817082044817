# Without control groups, a shell in a compute could use up its machine

**Found by** a model's review of `SECURITY.md`. A host that is not root, or runs in a container, usually has no control groups.

**Cause.** Resource limits bound one process's private memory, one file's size, and one user's processes. Nothing bounded a sandbox's sum.

**Fix.** Where the kernel does not enforce a limit, the host polls, which needs no privilege, and kills a sandbox that three looks in a row find over it.

| What | Limit | Every |
|---|---|---|
| private and shared memory and page tables, each page counted once | twice `--compute-memory`, and the shared buffers | 0.5 s |
| processes and threads | 5,120, above what sessions can need | 0.5 s |
| files, with open ones that have no name; an unreadable directory counts as too much | `--compute-memory`, at least 2 GiB, and 524,288 | 2 s |

A look that takes long is repeated less often, but after 5 s at the latest. Without a memory control group there is no `memfd_create` either.

The limit on memory was first `--compute-memory` itself. A model's review found that one runaway query then ended its compute, and emptied unlogged tables, before its
process's own limit could fail it. `one_process_that_nears_the_limit_does_not_end_the_others` tests that.

**Not chosen.** Refusing such a machine would refuse containers. `RLIMIT_AS` is also for one process, and counts the library's sparse tables.
Dividing the memory among all possible processes would leave each too little.

**Cost.** On such a host, a compute whose sessions together pass that limit now ends. The host reads `/proc` twice a second for each compute.

## What is left

- A shell has all that it takes between two looks.
- With only Landlock, computes that run as the host's user share half of its limit on processes. A shell that takes them fails other tenants' logins until the host's looks end it,
  or for as long as it likes if that half is under 5,120. [A script](../../scripts/open-bugs/shell_takes_the_processes_of_its_user.py) shows the latter. No fix was tried.
- No file of `/proc` counts shared memory that is in no page table, the buffers of pipes and sockets, or a nameless file that is only mapped. When memory runs out, the kernel takes forks first.
- Root in a container may not see another user's descriptors or page tables. It misses nameless files, and counts only the largest process's shared memory.
- Before Linux 6.12, Landlock does not confine signals. Seccomp cannot tell whose process an id names, and Postgres needs `kill`.

**Tests.** `crates/sandbox/tests/confinement/polling.rs`, of which `shared_memory_counts_though_no_page_table_has_it` is expected to fail.
