# The term port

## The problem

Each request waited for a [poll](polls-confirm-the-term.md) that began only when the request reached the compute. Across a network that made a select take two round trips.
On one machine the poll crossed the host's runtime twice and a TLS connection each way, so 16 clients' selects reached about 0.3 of stock Postgres's rate.
A forwarder on the client's machine can ask at the same moment as it sends the request, but it is no node of the cluster and must not be trusted like one.

So acceptors needed a way to be asked that is cheap, needs no connection, and gives a client no power. [The page](../docs/internals/term-port.md) describes what was built.

## The options

| Question | Options | Verdict |
|---|---|---|
| Who gives out a session's key? | The controller, in the compute's credentials | Not possible: a controller does not have the acceptors' secret |
| | An acceptor, for each compute | Not built. It adds a call to every start, and the first session would wait for it |
| | An acceptor, for each host and ahead of time | Chosen. A pass costs no round trip. An acceptor of 0.3 fails that call, so nobody waits for its port. A host can ask about any timeline whose two random ids it knows, and learns only its term and WAL end |
| Signed or encrypted? | HMAC on plain datagrams | Built first, and replaced. Writing `SECURITY.md` showed that it broke the promise that the network cannot read traffic or tell which branches exist |
| | AES-GCM-SIV, with the scope sealed by the host | Chosen. It needs no nonce, so a machine that is resumed from a snapshot cannot reuse one. It is also shorter: the session's key travels inside the sealed scope |
| What shows that a host has gone back to a snapshot? | An acceptor's `commit` beyond the compute's WAL | The design's choice. It has a hole: a commit is acknowledged up to 10 ms before acceptors hear that it is committed, and `commit` is not durable |
| | An acceptor's durable `end` beyond it | Chosen. It is the writer's own rule. On a busy compute a late answer can show WAL that was written after the reply, and the forwarder then falls back |
| What names the members? | The generation | Not enough: a catalog that has gone back can give one generation to two lists, which the writer guards against too |
| | The whole list | Chosen. It costs about 100 bytes |
| How does a backend wake the host? | A futex, as in the prototype | It needs a thread for each compute |
| | An `eventfd` in a lane's `epoll` | Chosen. Each write is a new edge, so the host never reads it. Backends skip the write while two rounds are under way |
| How many threads answer? | One | Built first. All tenants would share one processor and one queue, where polls had a lane for each processor |
| | Up to eight, with `SO_REUSEPORT` | Chosen. Hosts have no socket apart from clients, since a flood only sends their rounds to TCP |

## What it gains

These are `pgbench -S -M prepared` against `silt up`, before and after the change, in two alternating turns. Both are debug builds, on a machine of 32 processors with a load of 50 to 95.
So only the counts mean much. They are for each select, and include the nodes' background work.

| Clients | | Host: wake-ups | Host: system calls | Acceptors: wake-ups | Acceptors: system calls | Selects a second |
|---|---|---|---|---|---|---|
| 1 | before | 5.3, 5.2 | 19.9, 17.6 | 3.7, 3.6 | 13.4, 13.4 | 876, 1,440 |
| 1 | after | 2.1, 2.2 | 8.8, 8.5 | 2.5, 2.4 | 7.2, 6.8 | 1,453, 2,149 |
| 16 | before | 0.94, 0.72 | 4.5, 3.5 | 0.43, 0.26 | 2.3, 1.7 | 12,440, 20,855 |
| 16 | after | 0.07, 0.03 | 1.8, 1.4 | 0.38, 0.32 | 1.6, 1.2 | 20,881, 31,290 |

With 16 clients a backend slept 2.3 to 2.5 times for each select before, and 1.9 to 2.0 after, because a round now wakes only the backends that it covers.
The floor is 2, less the rounds that end before the work does. The parts of the change were not timed apart.

An acceptor makes three system calls for a question. The third reads the hypervisor's generation, which every reply must do.

## What checks it

The simulation reads through forwarders whose computes answer for ever, in all five kinds of storm. It passed 200,000 seeds. It catches each of these planted bugs:

| Bug | First seed |
|---|---|
| The acceptor agrees under any members | 5 |
| The asker ignores the end of the WAL | 6 |
| A request joins a round that has left already | 84 |
| The asker ignores epochs, uptimes and doubts about a disk | 1,763 |

## A surprise

`silt up` held a UDP socket on the first port of each block, to keep other clusters off it. That can be an acceptor's port, so it now holds the last.
