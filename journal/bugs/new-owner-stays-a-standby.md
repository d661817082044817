# A moved shard counts as a standby on its new owner

**Open. Found by** a model's outside test of layers.

**Seen.** When two tenants did not fit a disk, the one that had moved there gave way, though it was awake and smaller. `silt status` said nothing.

**Cause.** A move prepares the new owner as a standby, and only a compute's start or `silt tenant warm` takes that mark off. Standbys lose to all others, and do not count as lacking room.

**Tried.** No fix.

**Test.** [A script](../../scripts/open-bugs/new_owner_stays_a_standby.py), which is expected to fail.
