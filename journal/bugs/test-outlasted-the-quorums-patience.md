# A test's own outage outlasted the quorum's patience

**Found by** CI, on a machine whose host took up to half of its processors' time.

**Showed.** `a_stop_during_a_start_needs_no_operator` lost its session in two of three whole runs there.

**Cause.** The test, and not Silt. It keeps a session while it runs four commands with no majority of acceptors. Each took 2 s, so the
host discarded the compute after 10 s, as `--quorum-patience` says that it must. Three more tests have the same shape.

**Fix.** Their clusters have two minutes of patience, so the time of the test's commands does not count. The last start and the commit must still take under 10 s
together, in the same session. Before, they had what was left of the 10 s since the outage began.

**Also.** A cluster in a test now gets three processors, not two. On that machine the suite took 1,426 s with eight clusters at once,
and 1,989 s and 2,739 s with sixteen, at which one test took three to five times as long. These were different commits, under different other load.
