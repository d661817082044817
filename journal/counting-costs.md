# Costs that tests count

## The problem

Guards that were added one at a time made a pull-request run 4.5 times slower, and every test passed. No test
may assert a time, since machines are busy. The only count was of one controller's requests to a
single etcd, with objects in memory and no HTTP, so it saw none of the five S3 requests of a fork.

## Options

| Option | Verdict |
|---|---|
| Count requests at S3, etcd and the acceptors | Not built. Heartbeats, sweeps and uploads look the same as a request's own |
| Hold back replies at proxies, and count the releases | Not built. It takes a timeout to know that a request is stuck, and the nodes' own timeouts then fire |
| Count inside the task that serves the request | Chosen. Background work has no count, and operators get the same numbers |

Waits are counted at the lowest level, where new code cannot avoid them: each HTTP request to S3, each
request to a member of etcd, each call, each round of a quorum operation, and each reply to Postgres. A reply to
a call carries the server's waits back, so a login includes its wake. That costs a byte on a page read.

## Why the least of several runs

A count is a logical clock, so that requests side by side count once. That is not exact in one run: when
parallel chains drift apart, or a hedge or a retry fires, it reads high. On a machine with a load of
80 on 32 cores, a fork's catalog rounds read 5, 6 and 7 in 17, 9 and 4 of 30 runs. Quorum rounds and object
requests of a step were off in at most one run of 30.

So the design makes sure that nothing can make a count read *low*, and the test takes the least. It stops after six
runs if the table is met, and fails after sixty. These could have read low:

- A request that shares another's raise of the edition. It now takes that raise's count.
- A hedged request whose first attempt is dropped halfway. Only the winner's count is taken, whole.
- A commit that is saved before Postgres asks for the flush. It counts its round all the same.
- Postgres's launchers, which read some of the same catalog pages as a new session. This one was missed, and the
  first measurement showed it: the session made 43 to 45 requests and the other processes 8 to 10. The test turns the
  launchers off, and then 20 of 20 runs gave 45 and 8.

## Trying it

One round trip of each kind was added, in one build:

| Added | Caught as |
|---|---|
| a confirmation before each flush of WAL | a commit's `quorum`, 3 to 4 |
| a read before a deletion | a drop's `catalog`, 8 to 9 |
| a `HEAD` in the edition's raise | a fork's `objects`, 5 to 6 |
| a call from the gateway at each login | a first connection's `node`, 6 to 7 |
| a request before each answer | a select's `host`, 1 to 2 |

## What it does not see

- A wait in a new task whose count nobody passes on. The call or request that the task makes is then background work.
- A round trip that only some runs make, the handshakes of a new connection, and the client's own round trips.
- Overlap between operations. A step is the sum of its operations, so a started fork counts the raise that its
  answer and its start share twice.
