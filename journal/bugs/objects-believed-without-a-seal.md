# Damaged or misplaced objects were believed

**Found by** a model's outside test of the operator's tools.

**Showed** twice. One bit flipped in the generation of a fork's first members, whose acceptors had been drained since. A restored catalog
took them for the newest, and the branch opened without its last commit. And a shard's manifest got the bytes of a sibling's that listed
no layer: an updated row read its old value, and a scrub found nothing.

**Cause.** Objects of members had no checksum, and a manifest's covered only its bytes.

**Fix.** One *seal*, a checksum of place and bytes, in `objects/src/seal.rs`. It lies where 0.2 passes over it, so it needs no cluster version.

| Object | What ties it to its place |
|---|---|
| first and later members | a seal, new |
| manifests, and an import's pieces | a seal, new |
| snapshots of the catalog | a seal, new: an older one could pass under a newer name, and mislead the consent to a loss |
| dates | the same seal, as before |
| layers | checksums in the manifest |
| archived WAL | its header names the timeline and the LSNs |
| read profiles, acceptors' addresses | nothing: they are hints |
| the audit log, Postgres's logs | nothing: no decision rests on them |

Damaged first members still show that there was a writer, and every acceptor is asked for the present ones. Those that 0.2 wrote count as
generation 1, so whatever an acceptor shows outranks them.

**Other ways.** Failing on damaged first members would strand a branch whose acceptors have it all. A manifest's seal covers its folder
and not its name: within a shard it is true up to its own position, which is checked against the confirmed upload.

**Manifests of 0.2** are not rewritten, since that would open every idle timeline. `storage/legacy.rs` judges them by their contents. Each layer names its shard. One that never had
a layer is refused if a layer in the folder has a version that it should list; an orphan of a crash has only later ones. One that has layers is refused if none of them lies in this
timeline's folder, unless it was replaced meanwhile. Their ids are random, so that stops a sibling branch's.

**What is left.** One whose layers cleanup has all dropped still passes elsewhere. Nothing in it names a shard, and beside unlisted layers it is just what a crash amid a
cleanup's deletions leaves. The layer with the erasure that would bear it out may be the first to go, so any refusal would strand sound shards.

**Cost.** Four bytes an object, twelve for a snapshot. One more request to open a shard from a manifest of 0.2. If all its layers are lost, it no longer opens from a page server's cache.

**Tests.** `damaged_first_members_outrank_no_later_ones_and_still_show_a_writer`, `another_timeline_s_manifest_is_damage_though_it_lists_no_layer`,
`a_manifest_without_a_seal_passes_only_in_its_own_shard`, `a_manifest_without_a_seal_passes_only_in_its_own_timeline`, `an_older_snapshot_does_not_pass_under_the_name_of_a_newer`.
Two more hold that sound data opens: `a_manifest_without_a_seal_opens_though_a_layer_is_lost` and `a_manifest_without_a_seal_is_no_damage_if_it_goes_with_its_layers_while_it_is_read`.
