# Forks stopped `main` at the storage limit

**Found by** a model's outside tests of access and of branches.

**Seen.** A `main` far below the limit lost its sessions: when the unprotected parent of a protected branch went on writing,
when idle forks kept old states of `main`, and after a restore to before a large load.

**Cause.** Production was charged for every object of every timeline in its lineages.

**Fix.** It is charged from manifests. An ancestor's layer counts only if it has nothing newer than the fork. From that is taken
what cleanup's surveys attribute to other branches' pins. Both estimates err towards `main`.

Forks stop at the limit, so what they add is bounded. Restores are never refused, so each could leave another limit behind.
Production therefore also stops when its ended ancestors hold four limits.

**Considered, and not built.** To divide a layer that spans the fork by its LSNs: one record can copy a database, so a fork could
load `main`'s share. To subtract from the listing: a merge doubles the forks' bytes for a while. To refuse a restore at the limit:
forks could then keep `main` from being restored.

**Left.** What only a restore's purged branch could read is freed only when the history window ends. A deleted parent of a protected
branch still stops `main` if it holds four limits, as after the limit was lowered that far.

A model's review of the fix found that the ceiling misses replaced timelines that are no ancestors, so repeated restores to one point grow without bound; that a layer
which spans a restore's point is not charged at all; and that a fork's reset makes it such a parent. The fix stays, since before it any idle fork could stop `main`.

**Cost.** While a tenant is over its limit, each check reads a manifest for each shard of each timeline of production.

**Tests.** `main_is_not_charged_for_what_a_protected_branch_s_parent_writes_later`, `main_is_not_charged_for_old_states_that_only_forks_keep`,
`what_a_restore_left_behind_stops_main_only_at_several_times_the_limit`.
