# A frozen container, or a new time namespace, passed for a resumed machine

**Seen.** In an attack on [the fix for resumed machines](resumed-with-its-memory.md), with one acceptor dead. Another was frozen for
8 s by cgroup v1, as `docker pause` does there, or was restarted in another time namespace. Commits then waited for `silt node vouch`.
No data was at risk.

**Cause.** Since Linux 6.1 that freezer holds a thread that is in `nanosleep` without waking it, so the thread's accounts excuse nothing.
A time namespace shifts the uptime, while the boot witness keeps readings by the last process's clock. A shift forward made the *peers* suspect.

**Fix.** The watch naps in `poll`, from which every freezer must wake it. The namespace's offset is taken off the uptime.

**Tests.** `the_watch_naps_where_a_freezer_must_wake_it`, which checks the system call anywhere, and freezes the thread too where cgroup v1 allows;
`a_time_namespace_adds_no_uptime`.

**Cost.** None. On a kernel that keeps no accounts of threads, a stop of over 5 s still makes an acceptor suspect.
