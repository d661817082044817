# A time after a lost commit was answered without it

**Found by** a model's test of [the new meaning of a time](../a-time-is-the-last-saved-record.md), which brought it in. No release had it.

**Seen.** An acceptor was paused during a large transaction, and later took only its first records from its socket. The other two lost their disks.
After the rescue, a time just after that commit showed the branch without it. Silt 0.3 refused that time.

**Cause.** A survivor's stamps may be late, so the times in commit records bound them. If no commit in doubt bore an earlier time, all WAL in doubt counted as saved later,
even if it had no commit at all. That passed for proof that the history which the rescue kept went on beyond the time.

**Fix.** Only a commit among the WAL in doubt proves that.

**Cost.** One more call to a page server for a time whose stamps may be late. A time between the last saved commit and a rescue is refused, as before.

**Test.** `neither_a_survivor_that_lagged_nor_the_loss_of_its_dates_shifts_a_time`.
