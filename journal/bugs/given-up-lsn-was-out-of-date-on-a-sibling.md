# A read of a given-up LSN was "out of date" on a shard that had not been cleaned

**Found by** the layers' model, in a variant with every shard at work.

**Showed** as `Unavailable` for as long as that shard had no cleanup, where `NotKept` is the answer. Controllers refuse such an LSN first, so no user is known to have met it.

**Cause.** One shard frees an import's layers for all. A sibling whose manifest still kept the LSN took the image's refusal for a sign that it needed a newer manifest.

**Fix.** Only ingest can need that, and it never reads before the stored position. So a read before that gets the image's refusal.

**Cost.** None.

**Test.** `a_position_that_a_sibling_has_freed_is_not_kept_on_any_shard`.
