# After a sanitizing, every refresh was refused

**Found by** a model's outside test of access.

**The fault.** After `silt tenant sanitize`, even with no changes, a copy over SQL was said to have no empty state.

**The cause.** One field said both that the tenant's past may be unsound, and that its empty image is.

**The fix.** A sanitized tenant can be refreshed if its image is one that new tenants get. A second field would not have helped those that 0.2 has sanitized.

**The cost.** Two reads of the catalog in such a refresh.

**Test.** `a_needless_sanitizing_leaves_a_tenant_its_empty_state_for_a_refresh`.
