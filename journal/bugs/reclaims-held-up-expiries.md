# Reclaims that waited for object storage held up every expiry

**Found by** a model's outside test of branches.

**Showed** while S3 hung and one tenant deleted 200 forks: another tenant's fork with 2 s to live lived 79 s.

**Cause.** All quick tasks shared 64 places.

**Fix.** Each kind of task has 64 of its own. The keys of tasks stay as they are, so 0.2 reads the same queue.

**Cost.** The worker reads past every task that is due, and pauses eight times as long as that took, up to 2 s.

**Test.** `reclaims_that_wait_for_object_storage_hold_up_no_expiry`.
