# Tests open what real releases wrote

**Problem.** Upgrades were tested with planted bugs that made today's program imitate an old one. That checks only the differences that someone remembered, and no stored byte.

**Decision.** `scripts/record-release.py` has a release fill a cluster, records what its Postgres answers, kills it, and packs the directory. The three
archives take 2.7, 3.5 and 4.3 MB. Building the old commits in CI instead would take minutes for each.

- An acceptor's directory is 51 MB, mostly zeros, and much the same on all three. Files are sorted by name, and xz gets a dictionary of 64 MB, so that it sees the copies together.
- The questions are in the archive, so the script can gain some without a new recording of old releases.
- Expected answers come from scans. The tests ask with indexes too, since the first release could leave a BRIN index stale.
- The history window, times to live and tokens get a century. A deleted branch is kept for a fixed day, so its undeletion is checked only in that day.
- A test changes only the address in `cluster.toml` and `nodes.toml`. The ports are free, since each test has a loopback address of its own.

**What it showed.** The time that a restore of the first release went back to is refused with the right LSN, as `docs/limits.md` says. The test allows that for this one moment.

**Not covered.** The archives use the embedded catalog and a directory of objects. The planted bugs for BRIN stay: their tests need states, such as a prepared
`DROP INDEX`, that no archive has.
