# A sweep took a damaged manifest for no hold

**Seen.** By reading, and then in tests. A deposed owner's only manifest was damaged or gone, and a successor swept that tenure's layers. But another
deposed owner's manifest listed them, or a reader had adopted it while it was sound. They were the last copy, and a rescue lost that WAL.

**Cause.** [A manifest held](reader-adopts-a-deposed-owner.md) only its own tenure's objects, and only if it could be read.

**Fix.** A manifest also holds the tenure of each layer that it lists beyond what is uploaded. A damaged one holds its tenure, since it may go any distance.

**Tests.** `a_sweep_spares_what_a_deposed_owner_has_inherited_from_a_manifest_that_is_lost`,
`a_sweep_spares_what_a_reader_has_adopted_from_a_manifest_that_is_damaged_since`.

**Cost.** If a deposed owner's last manifest is damaged, its orphans stay until an operator deletes that manifest, or the branch is purged.
Meanwhile each upload of that shard lists its objects, and logs the manifest's name.

**Held** against a second reading, and the five cases that first showed a rescue at fault. No new fault was injected.
