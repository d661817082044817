# A fork of the past had empty unlogged tables, and did not say so

**Found by** a tester who had not written [that warning](../unlogged-rows-in-forks.md#how-a-fork-knows).

**Seen.** A branch only read its 20,000 unlogged rows, and stopped. A fork at an LSN within that stop's WAL had none of them, and no warning. So had every fork
after a change whose host had died while the controller was down.

**Cause.** A fork of the past, a reset and a restore look for empty tables only if the timeline's row is marked. The host asked for that mark only when the
library logged a change, and not when its own stop did. The request could also come late, or die with the host.

**Fix.** A stop that saves unlogged pages asks for the mark too, and so does a start that finds an unsaved change in its own timeline's WAL. A fork at an LSN also
takes the word of the acceptors that it asks anyway. A reset or a restore that has their word sets the mark itself.

**Cost.** No round trip for a branch without unlogged relations. After a stop has saved pages that were only read, forks of that branch's past ask a page server.

**Tests.** The two in `compute/unlogged_forks` whose names begin with `a_fork_of_the_past`.
