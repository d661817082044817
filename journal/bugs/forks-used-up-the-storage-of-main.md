# Forks stopped `main` at the storage limit

**Found by** a model's outside tests of access and of branches.

**Seen.** A `main` far below the limit lost its sessions: when the unprotected parent of a protected branch went on writing,
when idle forks kept old states of `main`, and after a restore to before a large load.

**Cause.** Production was charged for every object of every timeline in its lineages.

**Fix.** Production answers only for branches that are or were protected, which no forks-only token can use. It stops when `main` and the
protected branches read one limit, or those and their former states four: the keepers of restores, and branches that were unprotected, replaced or deleted.
Purging those always ends the second case, whatever forks still read of them.

The bytes come from manifests, less what cleanup's surveys attribute to other branches' pins. Where a layer spans a fork, sampled blocks tell how much lies before it.

The total is bounded too. At one limit forks stop, and no more are made. Only a reset can then make a fork keep a further state of `main`, so resets are refused at four.

**The first fix failed.** It left spanning layers out, and put the ceiling on production's ended ancestors. A model's review found that restores to one point leave
no ancestors, and grew to nine limits; that one later row hid a whole layer; and that the reset of a protected branch's large parent stopped `main`.

**Considered, and not built.** To divide a layer by its LSNs: one record can copy a database, so a fork could load `main`'s share. To subtract from the
listing: a merge doubles the forks' bytes for a while. To refuse a restore at the limit: forks could then keep `main` from being restored.

**By design.** What the owner writes to a keeper counts as a former state. A read-only compute keeps its state for as long as it runs.

**Cost.** While a tenant is over its limit, each check reads up to two manifests for each shard of those branches' timelines. Of spanning layers it reads a directory and a block
for each 64th of the limit, and at least one for each shard.

**Tests.** Those of `control_plane::quotas`.
