# A controller of 0.2 calls a branch missing in a purge by id

**Open. Found by** a model's review of the fix for [a repeated purge](repeated-purge-takes-a-namesake.md).

**Seen.** During an upgrade, the command says that the branch is missing, and purges nothing.

**Cause.** That purge has a route of its own, which 0.2 does not know. Its answer reads like that for a missing branch.

**Tried.** `--id` refuses `--if-exists`, so the failure cannot pass for success. Nothing was tried for the message. A script would need the program of 0.2.

**Test.** None yet.
