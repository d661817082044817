# The check's final examination nearly ran out of time

**Seen.** It took 92 of its 120 s after a run of 15 minutes, and 101 s after one of 35.

**Cause.** The test server for S3 never removed a folder, so a listing walked all that had ever been stored: once 47,397
folders for 594 objects. The examination evicts tenants, and page servers then list them.

**Fix.** A folder goes with its last object, as on S3. The limit is as it was. After a run of 15 minutes the examination now took 11 s.
It can still miss the limit on a starved machine: it did once, at a load average of 230 on 32 cores.

**Test.** `a_folder_goes_with_its_last_object`.
