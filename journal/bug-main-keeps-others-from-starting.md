# Open: a `main` that has the memory keeps others from starting

**Seen.** On a host that seemed to have 512 MiB, one session on a tenant's `main` held 500 MiB. Every start of another tenant's
`main` was refused with "short of memory". With 400 MiB held, a third tenant's fork that held 60 MiB was displaced instead.

**Cause.** [Only forks give way](bug-tenants-keep-others-from-starting.md), and any tenant with 64 MiB has twice what a new
compute is expected to take. Only `--compute-memory` bounds a `main`, and admission does not set that much aside for it.

**Fix.** None was tried. Displacing a `main` ends a production database's sessions, and admitting the start anyway leaves the
choice to the kernel. Setting memory aside would change how many tenants a host can take.

**Test.** `a_main_that_has_the_memory_keeps_no_other_tenant_from_starting`, which is expected to fail.
