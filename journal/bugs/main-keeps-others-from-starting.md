# A `main` that had the memory kept others from starting

**Seen.** On a host that seemed to have 512 MiB, one session on a tenant's `main` held 500 MiB. Every start of another tenant's
`main` was refused with "short of memory". With 400 MiB held, a third tenant's fork that held 60 MiB was displaced instead. And a
protected branch was displaced before a smaller fork of its tenant.

**Cause.** [Only forks gave way](tenants-keep-others-from-starting.md), and any tenant with 64 MiB has twice what a new
compute is expected to take. A host did not know which branches are protected.

**Fix.** A tenant's fair share is an even part of what computes can have. Whoever is furthest over it gives way, and nobody within
it. A `main` or a protected branch is judged without its tenant's forks, so a pull request cannot have it displaced, and goes after
them if they would free enough. It goes only where computes have a quarter of the machine, so it does not pay for other programs.
Room is made for any start that has waited, since that tenant's own can be at the head of the line.
A host hears of a protection at the start, and by a call with a task behind it when that changes.

**Tests.** `a_main_that_has_the_memory_keeps_no_other_tenant_from_starting`,
`no_bystanders_fork_gives_way_for_a_main_that_has_the_memory`, `a_protected_branch_gives_way_after_its_tenants_forks`,
`a_main_that_has_the_memory_is_not_shielded_by_its_forks_at_the_head_of_the_line`, and those of `displacement.rs`.

**Cost.** On a host that is short of memory, the largest `main` can now lose its sessions and unlogged tables, once
[other hosts were tried](main-displaced-needlessly.md). It loses no saved commit. The wire has a new field and a new call, and the catalog a new kind of task.
