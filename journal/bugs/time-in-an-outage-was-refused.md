# A time within an outage stayed refused (in part open)

**Found by** a model's outside test of the log.

**Showed** after one acceptor was killed and one paused for 6 s, while a commit waited. A fork at a time in those seconds was "ambiguous" for good, with all three up again.

**Cause.** The commit had two stamps, seconds apart, and the third member said only that it had none. That can mean a copy, which came after the commit.
It can also mean a stamp that a crash or damage took, and then the commit may be as old as the first stamp.

**Fix.** A journal entry shows whether its WAL was committed when it came. Where stamps are far apart and all members answer, a new call asks them for those stretches.
If the third has only a copy, the commit waited for the later stamp. That dates it, provided that its clock was confirmed, and so was not fast.

**Not chosen.** Taking every missing stamp for a copy would hide an acknowledged commit from a fork. A new kind of stamp would change the journal and the wire.

**Cost.** One more call to each member when such dates are looked up or stored.

**Left.** The time stays refused if no peer had confirmed the late clock within 10 s, or if the dates are stored while the third is away, lacks the WAL, has rewritten it, or runs 0.2.

**Test.** `wal_that_waited_for_its_second_member_is_dated_by_that_one`.

**Undone, with its tests.** A model's outside test of the fix got a wrong time after an acceptor's disk was replaced and an object of dates was lost.

## One acceptor is enough

An outside check of the promises had two times refused 9 s and 45 s after the one faulty acceptor had returned. The manual allowed that only while the acceptor was away, or after two were.
But the second need only be over 10 ms slower than the third, which a busy machine brings about. The one that returns gets a copy, and so has no stamp.

With one acceptor paused for 0.8 s during a commit, a time within that pause was asked for. Releases 0.3 and 0.4 did the same, and gave no wrong moment.

| The third acceptor | The time, after its return |
|---|---|
| had stamped the commit, and was then down for a while | is answered again |
| was down during the commit | stays refused, also after an upload |
| had stamped it, and lost its disk | stays refused |
| had stamped it, and was down while the dates were stored | stays refused |
