# A sandbox for a tenant with a shell

In 0.1, a tenant who became a superuser read other tenants' files and reached the network. Every
pull-request run starts a sandbox, 17 a second at the target, so a stronger one must also be cheap.

**seccomp, and no network namespace.** Postgres is handed its clients' TCP sockets, which stay in the
host's namespace. A backend could disconnect one and connect it elsewhere, so `connect` must be
filtered anyway. `unshare -n` added 0.8 to 1.1 ms of CPU, not counting the kernel's deferred teardown.

**No `/proc`.** That closes `/proc/self/fd` without a rule for it, and Postgres 15 runs without it.

**An init between the launcher and the program.** A hostile process can clear its parent-death
signal, and Postgres needs that `prctl`. Making `setsid` do nothing would keep a sandbox in one process
group, but `pg_cancel_backend` signals the backend's own group. So two trusted processes watch each other.

**Cost.** 200 starts and ends of `/bin/true`, three rounds, in ms for each. This is a debug build on
32 cores with a load average over 60, so the elapsed times say little.

| | CPU | Elapsed |
|---|---|---|
| root: namespaces, cgroup v1 | 14.8, 14.8, 13.6 | 19, 24, 29 |
| user namespaces | 14.1, 13.1, 12.7 | 19, 22, 30 |
| Landlock | 10.2, 10.2, 10.0 | 12, 20, 22 |
| `unshare /bin/true` from a shell, isolating nothing | 4.1, 3.7, 3.7 | 6, 7, 7 |

The aim was a few ms, and this misses it. No one step dominates a profile as root: `mkdir` and
`rmdir` take 15%, installing seccomp filters 8% (we had expected most), page faults 8%, `execve` 7%
and `pivot_root` 6%.

**What the tests found.**
- Root without `CAP_SYS_ADMIN` cannot remove another user's System V segment. Init now becomes that
  user for the call.
- A child whose `fork` was under way missed its parent's new OOM score. Sandboxes now start with a
  fork's score, and a second pass follows each change of priority.
- An ordinary user may renice one session in 100 ms on the whole machine, so that is retried.

**What a review found.** Each came from reading the code, by asking what the host shares
with a compute beyond files.
- The host's own SQL session buffered whatever Postgres sent, up to 2 GiB a message. It now reads 1 MiB.
- Turns for large WAL records were shared by an eighth of all tenants, and a record that is never
  finished keeps its turn. A timeout would have ended honest computes, whose last WAL page can stay
  in Postgres's buffers for seconds. So turns are counted by tenant, and then by host.
- `fallocate` with `FALLOC_FL_KEEP_SIZE` passes the limit on a file's size, and descriptors in flight
  count against the user whom an unprivileged host shares. Both calls are gone.
- Nodes' directories, and an import's copy, were readable by every user. No test had noticed, since
  the sandbox hides them anyway.
- The sandbox saw the whole parent of Postgres's `bin`, which for `~/bin` is a home directory.
- Any local user could take the predictable directory in `/tmp`, and so get a weaker sandbox chosen.
- The library now answers for System V memory, which removed the cleanup described above.
- A wrong guess: that processes which keep forking and exiting outrun the kill loop under Landlock.
  At a limit of 64 processes, a static C program lost within 70 ms, three times of three. We did not try more.
