# The test that a split copies nothing met a merge

**Seen.** The test of a split's sessions, branches and history failed once in CI with "layers were copied".

**Cause.** It uploads each second, so the number of runs before its split depends on the machine's speed. Three turns each had five layers by then.
The upload after the split adds a run, and with six a merge is due, which copies each shard's pages out of the shared layers as the manual says.
The failure itself did not recur, but the same steps by hand show it. With five uploads before the split, storage went from 17.3 to 32.4 MB right after it, and with one it grew by 3 KB.

**Fix.** The two checks of sizes have a test of their own, with the same table and limits, in which nothing uploads by time. The older test keeps its workload and its other checks.

**Cost.** None.

**Test.** `a_split_copies_no_layer`.
