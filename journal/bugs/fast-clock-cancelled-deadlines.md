# A fast clock cancelled deadlines for good

**Found by** a model's outside test of branches.

**Showed** after the leading controller's clock had been a day ahead for 8 s: forks never expired, and deleted branches and tenants were never purged.

**Cause.** Their tasks were put off by that clock, brought forward by the next sweep, found not due, and so counted as done.

**Fix.** The same sweep, every ten minutes, then puts a task for each row whose deadline has none at or after it. That also mends the deadlines that 0.2 has lost.

**Cost.** The sweep reads every branch's row.

**Test.** `deadlines_that_a_fast_clock_has_put_off_get_their_tasks_back`.
