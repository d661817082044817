# Two stamps, or a survivor's one, shifted a time

**Found by** a model's review of the dates, and shown by a model's outside test of them.

**Showed** as a fork at a time that lacked an earlier commit, or had a later one:

- Only a laggard and an acceptor with a fast clock could be asked. The date was allowed to be 250 ms before the laggard's stamp, and no more.
- One acceptor was away, and another's machine had been frozen with its clock for under 250 ms. Its stamp counted as exact.
- After a rescue, the survivor's stamps counted as exact, however far it had lagged.
- A rescued timeline with no dates at all went by the times in its commit records.

**Cause.** `bounds` guessed where the stamps left a doubt.

**Fix.** It gives the whole doubt: an interval for stamps over 10 ms apart, and no lower bound if all right clocks may be laggards'. A rescued
timeline without dates is unknown, like any other.

That alone would refuse every time since the last upload before a rescue, and with one acceptor away every time within a busy disk's delay of a commit.
So a lookup takes the times in commit records for the missing clock. A commit is saved after its own time. One that bears a later time than the one
asked for was not saved by then, and the earlier of two close stamps stands unless the commit's time contradicts it. The host's clock never dates a commit alone.

**What is left** takes two wrong clocks beside the missing member: an acceptor and the host that are frozen together for under 250 ms, or a fast host beside a lagging survivor.
Their stamps equal those of a run with a busy disk and no freeze, so only the refusals above would end it. Likewise, a fast clock whose error equals
a laggard's delay to 10 ms looks like two clocks that agree. Dates that earlier releases stored do not say how many stamps they rest on, and stay.

**Cost.** One more call to a page server, for a time in doubt. After a rescue, the times between a commit's own and the survivor's stamp are refused.

**Tests.** `one_wrong_clock_gives_no_wrong_date_whoever_lags_or_is_silent`, `a_lone_survivor_may_have_lagged`,
`a_machine_that_was_frozen_since_its_clock_was_confirmed_gives_no_wrong_date`, `neither_a_survivor_that_lagged_nor_the_loss_of_its_dates_shifts_a_time`.

## Is there a fix for what is left?

None that answers. In each row, two runs leave the same stamps and commit records, and need different answers for a time between the stamps.

| The two stamps | The earlier is right if | It is early if | Expected to fail |
|---|---|---|---|
| 200 ms apart | the second disk was busy, and the absent member completed the majority | the first acceptor and the host were frozen together | `a_short_freeze_beside_a_missing_member_dates_no_commit_early` |
| 9 ms apart | likewise | the first clock is 9 ms behind, which counts as right | `a_clock_that_is_slightly_slow_beside_a_missing_member_dates_no_commit_early` |

So the only other choice is to refuse in both runs. But the first is the ordinary one: on a busy branch nearly every time lies between some commit's two stamps,
and times would not work while one acceptor is away. Nor can the host's clock settle the second row, since it may be as far behind.

The two tests that were expected to fail went with [a fix that was undone](time-in-an-outage-was-refused.md).

## The first row is now refused

The guess that nearly every time lies between two stamps was wrong. With one acceptor dead, at 500 commits a second on one disk, stamps that were over 10 ms apart covered 0.1% and 0.8% of the time in two runs.
So the earlier of two stamps no longer stands on the word of the host's clock, and a time between two that are over 10 ms apart is refused, with an LSN.
No freeze was needed to show the fault: a commit that waited 100 ms for its second acceptor showed at a time in the middle of that wait.

**Cost.** Those refusals. They also come while one acceptor's clock is wrong and another lags, so `nor_does_one_acceptor_whose_clock_is_off` now allows those that the acceptors' stamps bear out, and demands as many right answers as before.

**Test.** `a_time_at_which_only_one_acceptor_had_a_commit_does_not_show_it`.

The second row stays: clocks agree only to 10 ms.
