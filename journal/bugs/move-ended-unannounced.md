# A move ended, and no acceptor heard of it

**Found by** a model's outside test that checked a record of clients' requests.

**Seen.** A controller was killed as a drain's moves ended. The node showed as drained and was stopped. With one more acceptor down, commits failed, though two of three members ran.

**Cause.** The ending was announced once, after the catalog's commit. Writers stayed on the joint membership until an acceptor's next report, which took up to 15 s. A commit waits for 10.

**Fix.** An acceptor reports a joint timeline each second. It reports only timelines that hold WAL, so the move's task also polls the members, and announces the ending if one is still joint.

**Considered, and not built.** To keep the former member's seat in the catalog until the announcement, so that it shows as drained only then. A controller of 0.2 would never free such a seat.

**Cost.** One poll for each move, and a report a second while it lasts. A commit in that case waits for about a second, and needs a controller that is up.

**Tests.** `commits_need_only_two_successors_though_a_move_ended_unannounced`, `acceptors_that_hold_no_wal_hear_of_a_move_that_ended_unannounced`.
