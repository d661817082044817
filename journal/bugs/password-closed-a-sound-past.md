# A role's password closed a sound past

**Seen.** `app` made a role with a password, or set `local_preload_libraries`. `silt tenant sanitize` removed that, and from then on only an
operator could open the tenant's past.

**Cause.** Every change counted as the removal of a way to a superuser.

**Fix.** These two, which any tenant may set, are still removed and reported, but leave no [label](interrupted-sanitizing-leaves-a-past-open.md).
The past of an earlier release's tenant is closed whatever is found.

**Test.** `what_a_tenant_may_set_itself_closes_none_of_its_past`.

**Cost.** None.

**Held** with a trusted extension and a concurrent reindex besides: a deleted branch came back open.
