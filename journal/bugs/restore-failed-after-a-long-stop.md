# A restore failed after a long stop, but took effect

**Found by** a model's review of the fix for [stops that became crashes](stops-that-became-crashes.md).

**Seen.** After a stop of 20 s a restore said "too many requests", and had rewound the branch. A rotation and a tenant's deletion said "still stopping" just before they would have killed a stalled stop.

**Cause.** The wait ran inside a transaction, and used up the time for its retries. And the wait for an outcome ended as soon as the patience with a stall did.

**Fix.** A transaction gets three attempts, however long they take. Before a fence, only a stall ends the wait.

**Not covered.** A client waits 45 s for an answer. If a save advances for longer, it times out and the change goes on.

**Test.** `a_restore_succeeds_after_a_long_wait`. None waits out the 30 s of a stall.
