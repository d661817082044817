# A read of a given-up LSN was "out of date" on a shard that had not been cleaned

**Found by** the layers' model across splits, with seed 141.

**Showed** as `Unavailable` for as long as that shard had no cleanup, where `NotKept` is the answer. Controllers refuse such an LSN first, so no user is known to have met it.

**Cause.** One shard frees an import's layers for all. A sibling whose manifest still kept the LSN took the image's refusal for a sign that it needed a newer manifest.

**Fix.** Only ingest can need that, and it never reads before the stored position. So a read before that gets the image's refusal.

**Cost.** None.

**Test.** `SILT_MODEL_SEEDS=141..142`, with `every_read_matches_the_model_across_splits`.
