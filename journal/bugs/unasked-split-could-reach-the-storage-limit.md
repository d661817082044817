# A split by size could bring a tenant to its storage limit

**Found by** reading. It was not seen to stop a tenant.

**Cause.** After a split, each shard copies its own pages out of the shared layers, and those are deleted only once all have. So a tenant can store twice as much for a while.
A tenant at over half of its limit could then have had its branches stopped, `main` too, by a split that nobody had asked for.

**Fix.** A tenant splits by size only while it stores at most a third of its limit, apart from its import. Counting a shared layer at each shard's share was the other option.
It would have spared only the protected branches, and would count too little for a layer that has one shard's keys.

**Cost.** Such a tenant keeps its shards until an operator raises the limit or asks for a split. Under the default limit and shard size, a tenant has all 16 shards long before.

**Test.** `a_tenant_splits_unasked_only_while_its_storage_limit_has_room_for_that`.
