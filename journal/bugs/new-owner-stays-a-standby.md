# A shard's new owner kept it as a standby

**Found by** a model's outside test of layers.

**Showed** after a drain. On a full disk the moved shard gave way to a larger one, though it was awake, and neither `silt status` nor the controller learnt that it had no room.

**Cause.** A move prepares the new owner as a standby, and only a compute's start took that mark off.

**Fix.** Taking ownership of any of the shard's timelines takes it off too, and the shard competes for room again. A read does not, since reads also stray to true standbys.

**Cost.** None.

**What is left.** Ownership is taken at the first upload. Until then, or its next start, a shard that is only read stays a standby.

**Test.** `a_standby_follows_the_manifests_and_gives_way_to_a_server_s_own_shards`.
