# An election used up a read of the catalog

The test that a commit does not wait out its timeout when etcd's leader freezes failed 4 times in
120 runs, on etcd 3.4.23. Printing each commit's time and the Raft term showed two causes.

**A fault, after 6.27 s.** The commit had got through just before the leader froze, and a second
member was asked to confirm it. A read has two attempts. The timing fits this order of events: the
first attempt failed because the member had not reached that revision, and the second because etcd
fails waiting reads when the leader changes. That left only the frozen member, asked after 0.25 s
and given twice 3 s. A read now asks again after a change of leader, within the same attempt.

**A hole in the test, after 3.00 s.** A split vote made the election last about as long as the
timeout. The test excused that only if etcd still did not serve 300 ms later. It now stops the
client's clock until both other members serve, and excuses no timeout.

| The new test, with 100 to 260 runnable processes on 32 cores | Failures |
|---|---|
| without the watch beside a commit | 1 of 1 |
| without the change to reads | 1 of 240 |
| with both | 0 of 480 |

That test meets the fault only if the leader freezes between committing and telling one follower. `a_reads_last_attempt_outlasts_a_change_of_leader`
[forces it](../checks-that-can-fail.md#two-checks-that-missed-by-chance).
