# A request's round outlived two kinds of wait

**The problem.** [A round](../one-round-for-each-request.md) serves a statement only until that sleeps, since the 100 ms that otherwise end it run on a clock that can freeze.
But all of Postgres's waits of the class `IPC` were exempt, so that a parallel query's long result could stream. Two tests in `compute/thaws` got an answer from a deposed compute:

- A `SERIALIZABLE READ ONLY DEFERRABLE` read waits for other transactions under that class, and takes its snapshot afterwards.
- A parallel worker waits for a lock in its own process, while its leader only waits for rows.

Both answers had every commit from before their request. But both came of a wait that ended after the takeover, which the fault model rules out.

**Fix.** Only the waits of shared work are exempt, by name, so an unknown one costs a round. A parallel worker that wakes from any other wait raises a counter in the control block,
and a backend that sees it change asks again.

**Not chosen.**

- *No exemption for `IPC`.* A parallel query's result would pay a round for each buffer.
- *Counting before the sleep*, as a backend does for itself. The leader can confirm a new round while its worker still sleeps.
- *A counter for each session.* A worker would have to find its leader's slot, for the sake of something rare.

**Cost.** While some parallel worker sleeps again and again, as in `pg_sleep`, that compute's other requests may wait for a second round.
