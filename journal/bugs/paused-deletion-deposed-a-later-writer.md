# A paused deletion deposed the writer of an undeleted tenant

**Found by** a model's outside test of branches.

**Seen.** One controller was paused in a tenant's deletion. The other finished it, and the tenant was undeleted. The first then ended its sessions, and 400,000 unlogged rows were gone.

**Cause.** The mark was checked once, and each branch was then stopped and deposed, whoever wrote it by then. A rotation had the same gap between its look and its fence.

**Fix.** What is to be hit is read first: the computes' ids, or the log's term. Then the mark is checked, and the act names those. Acceptors refuse the fence once a later term has a writer.
A second check before the fence would only have narrowed the gap.

**Cost.** One more quorum round and up to two reads of the catalog for each branch that was ever written.

**Test.** `a_controller_that_was_paused_in_a_deletion_spares_the_undeleted_tenant`.
