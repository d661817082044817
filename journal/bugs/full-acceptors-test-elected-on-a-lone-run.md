# A test of full acceptors held an election that needed room

**Seen.** `without_object_storage_the_heavy_tenant_is_refused_and_later_resumes` failed once in 44 runs on a busy machine: its second election was refused.

**Cause.** The test floods a timeline until two acceptors are full. The flood's last run can reach the third alone. If that one then votes, the winner must first copy the run to a full one.
Refusing is right, and the test was wrong to expect a vote there.

**Fix.** The refused append is on another timeline of the same tenant, which is idle during the flood. Both timelines must resume, and are checked.

**Cost.** None.

**Test.** The same one. With that order forced it failed 5 times of 5 before, and none of 9 after.
