# A clock that is wrong by under 0.25 s makes a time wrong by as much

**Seen** with a compute host whose clock was 0.2 s behind. A time that was noted before an `INSERT` was sent showed that commit.

**Cause.** Postgres dates a commit by its host's clock, and clocks within 0.25 s counted as the same.

**Failed attempt: a smaller tolerance.** We built it with 1 ms, and with none. Each run noted a time, sent an `INSERT` and looked that time up, 200 times in a row,
on one overloaded machine with libfaketime.

| The host's clock | Tolerance of 0.25 s | 1 ms | None |
|---|---|---|---|
| right | all right | all right | all right |
| 0.2 s behind | **all wrong** | all refused | not run |
| 5 ms behind | **all wrong** | all refused | not run |
| 0.9 ms behind | not run | **199 wrong** | all refused |
| 0.05 to 0.2 ms behind, four runs | not run | not run | 180 to 198 refused, none wrong |
| 5 ms ahead | all right | all refused | all refused |

With 1 ms the test below no longer shows the bug, and the other 38 end-to-end tests of times and clocks are unaffected. So load alone makes no clock seem wrong.
But the error only shrinks to the new tolerance. With none we saw no wrong answer, but a clock that was off by 50 µs had 180 of the 200 refused.
Processes on one machine share a clock, and separate machines rarely agree that well. A busy branch would then lose lookups by time altogether, so we kept 0.25 s.
We did not measure separate machines, or a tolerance in between.

**Can a fix be whole?** No tolerance is, not even none: an error shows only if it exceeds the delay of an acceptor's reply, and a client may be closer to the host than that.
That is reasoning, since loopback is too fast to show it. It does not rule out another design, which notes the measured bounds in every commit and refuses each time within them.
That would be right by the acceptors' clocks, and refuse all times of a branch that commits more often than once in a round trip, or in the 4 ms that a record can express. It was not built.
Nothing can be right by the asker's clock, which is never read: the same request comes from one that is right and asks after a commit, and from one that is ahead and asks before it.
Nor can commits be mended that are already stored without their error.

**Fix.** [Acceptors date the WAL](../dates-from-acceptors.md), so the host's clock needs no tolerance.

**Test.** `a_host_that_is_a_fifth_of_a_second_behind_makes_no_time_show_a_later_commit`.
