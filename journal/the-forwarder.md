# The client's side asks the quorum

## The problem

Each request waited for a quorum round that began only when it reached the compute. Across a network of 1.5 ms a select took 3.9 ms
against stock's 1.9, and the median run lost 190 ms. A prototype that asked from the client's machine, beside the request, took 2.1 ms.
This entry is about making that client's side a product. [The internals](../docs/internals/forwarder.md) describe the result.

**The roofline** is one round trip to the compute, one more hop over loopback in each direction, and no wait for the round at all
when the acceptors are no farther than the compute. That takes two wake-ups of the forwarder: one for the request, and one for the reply.

## What each part gains

| Part | Gain | How it is known |
|---|---|---|
| Asking beside the request | of 200 selects, at least 190 wait for no round of the compute; with silent ports 199 do | `tools::forwarders` |
| Two logins ahead | a connection crosses the network once, for its startup packet; a direct one does so six times | by counting messages |
| Direct TLS, the choice of mechanism behind the first packet, and `Begin` behind the proof | a login that is not ahead takes four round trips up to the gateway's answer, not six. That is a benchmark run's case, whose client connects in the millisecond of the fork's answer | the same |
| Telling the backend to stop its `Hold`s after a silence | behind a firewall a run pays one fallback, not one for each statement | `a_run_that_reaches_no_term_port_falls_back_once_and_says_so` |

Under `strace`, one select costs the forwarder 13.5 system calls: 2 reads and 2 writes for the session, 3 questions, 4 reads for the answers,
and 2.3 waits. A reply is copied once between the two TLS sessions, and a `Hold` is skipped in place.

## Choices

| Question | Chosen | Rejected, by reasoning unless it says otherwise |
|---|---|---|
| Threads | one task for each session on the gateway's lanes, with no busy polling | a thread in `poll(2)` that watches the answers only while a reply waits, as in the prototype. It saves up to three wake-ups, none of them on the reply's path, but needs a second driver for TLS and for the asker |
| Several `Hold`s in a pipeline | read on, up to 256 KiB, and give each the latest round at its arrival | stop reading at a `Hold`. Each would then get the round of the client's newest bytes, and a steady pipeline one reply for each round trip |
| The local password | a keyed hash of the branch's | the branch's own, which a driver tells to whoever takes the port later and asks for it; a random one, which changes an application's URL at each restart |
| How the forwarder knows a gateway | channel binding alone, as the default URL does | the cluster's authority, which costs a request before the first login and fails for an operator's certificate |
| A spare login's verdict | read when it is used | a task that watches each spare. A dead spare shows at once anyway, and this way `Begin` can follow the proof |
| A gateway that is slow | try the next beside it after 2 s, and put the slow one last for 10 s | give up on it, as libpq does, which cuts a slow wake short; stay with the last that worked, which would relay a proxy's sessions twice for good |
| Settings in the URL | none | `sslmode=disable` saves libpq a handshake on loopback, but SQLAlchemy hands it to asyncpg, which refuses it. The benchmark pays for that handshake, as libpq would |
| `PGSSLROOTCERT` in a cluster without TLS | left unset | naming the forwarder's authority there would make libpq refuse every other server of the command |
| New sessions after a silence | without a pass only if no port has ever answered | after any silence. A session that begins without a pass stays slow, so one stall would slow a pool for days |

## Wrong guesses

- The proxy first warned at any silence. On a machine with a load of 50, a stall of 50 ms made it blame the network for good. It now warns
  only if the ports have confirmed nothing for two seconds or more, and says when they are back.
- A session whose UDP socket could not be opened, as on a runner without IPv6, was closed. It now counts as a silence.
- A test's server in the middle expected Postgres's request for TLS, and could not relay a direct handshake. A balancer that parses
  that request, and does not just pass bytes on, needs `--direct`.

## Left out

Sessions do not share a fallback's round, since the switch of `Hold`s is for one session.
