# A page server that was away for seconds lost every shard

**Seen.** Three seconds after a page server fell silent, the healer moved all its shards, at 330 a second. That slowed the catalog just when runs needed it, and left sleeping tenants' layers on the wrong disk.

**Fix.** A shard still moves as soon as somebody needs it. The healer moves the rest after a minute, at `--gone-after` if that is less, or at once in a drain.

**Cost.** During that minute, a sleeping tenant's first fork moves its shard, and so gets no early start.

**Test.** `a_sleeping_tenant_s_shard_leaves_only_a_server_that_stays_away`.
