# `silt doctor` passed where no compute could start

With Debian's Postgres unpacked under another prefix, `silt doctor` passed and every node was up, but each connection failed: the sandbox
does not show that copy's `share` directory. It also passed with a misspelled Postgres setting, and with 1 MiB of memory for a compute.
It had checked that a file named `postgres` exists and that a shell runs in a sandbox, and never the two together.

A check for each cause would miss the next one. Starting a spare Postgres would miss `initdb`, and all that follows the first read of WAL.
So it now runs `silt up`, `silt tenant create` and `silt run` in a temporary directory, for each installed version.

- The trial gets only the compute host's own variables. With `SILT_ETCD` or `SILT_OBJECT_STORE` its nodes would use a real cluster's
  storage, and with `PGSERVICE` its table could land in a real database.
- `silt up` runs in the foreground, with a signal for its parent's death. So killing the doctor stops the nodes, though SIGKILL leaves their directory.

The cost is time: from under a second to 18 s for four versions, with a debug build on a busy machine.

**The unpacked copy.** Postgres finds `share` by its place relative to `bin`, which in Debian's layout is four levels up. Sandboxes and imports now also see the two
directories that the copy's `pg_config` names. To show the whole prefix could expose a home directory. A host runs `pg_config` once for each version.

The tests are in `crates/silt/tests/end_to_end/tools/doctor.rs`.
