# A login that was made ahead opened a writer that was elected after a rotation

**Seen** in a test, after a reading. A host froze with an order to start a compute in its socket, and `silt proxy` logged in ahead. `rotate-password` then succeeded.
The host thawed while no controller reached it, and started the compute. A client of the proxy got a session there, and committed an update, under the password that was void.

**Cause.** A look-up names the compute that is running or starting, and the gateway attached to it without asking again, because a rotation fences the branch's writers.
But a fence stops only a writer that has been elected. One that is elected afterwards is stopped only when its host next reaches a controller.
A look-up used to be milliseconds old by then, or ten seconds for a client that stalled its login. A login that is made ahead keeps one for five minutes.

**Fix.** A look-up that is over a second old opens its compute only if this gateway has already had a session there under the same password, which shows that the compute was elected.
Otherwise the gateway asks for a wake, and the controller checks the password again. That also covers the client that stalls its login.

**Not chosen.** Asking a controller for every session would cost each connection of a run the round trips that logins ahead save, and asking again after a fork's election would delay its first answer.
An election that names the last term which its controller knew would close the gap altogether, but the controller would have to ask the acceptors before each start.

**What is left.** A session whose look-up is under a second old can still reach such a writer. The loss of the host, the whole rotation and the thaw must then all follow that look-up, before the gateway next asks a controller, which it does four times a second while a host is silent.

**Cost.** If a run's command takes over a second to connect, its first session waits for one call to a controller.

**Test.** `it_opens_no_compute_that_is_elected_only_after_a_rotation`.
