# Forks waited for a look at the witnesses

**Seen.** Beside a zone that was 100 ms away, runs waited over 5 s, far more than their round trips explain. A build that logged each slow
transaction showed one of 5.6 s and nine attempts, and on the same controller a confirmation of 4.6 s that ended just after it. With no fault,
on a loaded machine, the same transaction took up to 1 s.

**Cause.** Twice a second each controller reads who the catalog's witnesses are, together with the list of raises, and reads both again to see that they
belong together. Any raise by another controller in between makes it start over. All that time it held the lock that its own raises need,
and every fork and drop waits for a raise.

**Fix.** It reads without the lock, and notes the result only if nothing else has been noted meanwhile. So the reads that count still do not overlap.
A raise that got in between has read the same rows itself. The gain has not been timed.

**A wrong guess.** Controllers also compete for the row that they raise, and the slowest was thought to starve. Its raises took at most five attempts and 1.9 s.

**Left.** Those raises. And controllers that clear the same marks undo each other's transactions: one gave up after 18 attempts and 10 s. No request waits
for that, but it loads etcd just when that is slow.

**Test.** `a_change_is_confirmed_while_a_look_at_the_witnesses_is_held_up`.
