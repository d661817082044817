# A rescue gave up a sound manifest for a damaged local copy

**Seen.** By reading, and then in tests. A page server ingested a deposed owner's uploads again, or had that WAL already. Its disk damaged
that copy before the upload, and the rescue went on without the WAL.

**Cause.** [Each manifest was tried once](useless-manifest-hides-a-sound-one.md), whatever made the attempt fall short.

**Fix.** A manifest is given up only if it was adopted, and no local layer was lost meanwhile. After three other setbacks the rescue fails, and can be repeated.

**Tests.** `a_manifest_is_tried_again_if_the_local_copy_proves_damaged`, `a_disk_that_damages_every_copy_does_not_pass_for_a_useless_manifest`.

**Cost.** Such a rescue is refused while the shard's owner has a disk that damages every copy.

**Held** against 15 random salvages with failing requests: each failed with an error or reached the head.
