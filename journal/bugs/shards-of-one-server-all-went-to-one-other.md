# A failed server's shards of one tenant all went to one other server

**Showed** in a drain or a failover. One server took all the shards that another had owned of a tenant, even if it had too little disk for them and a third was idle.

**Cause.** A shard goes to the second server of its route, and that was chosen by the tenant's id alone.

**Fix.** Routes are made for all of a tenant's shards together. The second server is the one that would have the fewest of them, counting the standbys already chosen for the same owner's shards.
That choice stays the same while the shards move one by one, so each goes to the server that has its copy. A hash of the shard's number would have spread them only on average.

**Cost.** When one shard moves, the standbys of its siblings can change. A tenant with one shard has the same route as before.

**What is left.** Another zone counts for more than an even spread, and the choice does not look at disks.

**Test.** `the_shards_of_one_owner_go_to_different_servers_and_each_to_its_standby`.
