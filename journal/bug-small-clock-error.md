# A clock that is wrong by under 0.25 s makes a time wrong by as much

**Open.**

**Seen** with a compute host whose clock was 0.2 s behind. A time that was noted before an `INSERT` was sent showed that commit.

**Cause.** Postgres dates a commit by its host's clock, and [clocks within 0.25 s count as the same](../docs/internals/controller.md#times).

**Not fixed**, and no fix can be whole: a clock is compared only to within a round trip, and the asker's own clock is not compared at all. A smaller tolerance
would shrink the error, but refuse times where clocks drift a little. To refuse every time within the tolerance of a commit would refuse all times of a busy
branch. Neither was tried.

**Test.** `a_host_that_is_a_fifth_of_a_second_behind_makes_no_time_show_a_later_commit` is expected to fail.
