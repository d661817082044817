# Cold scans

A scan on a new compute took 5.5 times as long as on a restarted stock Postgres, and the goal is 1.5.
**It is still missed.** All figures are from one 8-core VM that held the whole cluster. It drifted
by half within an hour (the stock scan took 127 ms, and later 200), so compare only within a table.
