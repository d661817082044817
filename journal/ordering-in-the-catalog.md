# Forks, leases and deletions without locks

Stateless controllers can order things only through the catalog. These choices were reasoned, not
measured against each other; the races are played out in `crates/controller/src/tests`.

## A fork against cleanup

Tidewell forks a few busy parents all day. Keeping the branch points in the parent's row would make
every fork conflict with every other, and the row grow to thousands of entries. etcd can compare a
whole range, but the embedded store would have to imitate that.

Instead a fork *reads* the parent's row and writes a pin of its own, and cleanup *writes* the horizon
before it reads the pins. Neither needs more than a check on single keys. A fork below the horizon
is allowed beside an existing pin, which it also reads. One trap follows: a scan that resumes in the
middle of one position's pins can miss a new pin behind it while the old one ahead is released. So
each page of the scan starts at a new position.

## A writer's lease

The plan was to store each floor that a host reports. With 2,000 awake computes that is a steady
stream of writes for a number that cleanup reads about once a day. So the lease stores no floor:
cleanup asks the host, and moves nothing if the host does not answer.

## Taking a name from a timeline

The old writer must be fenced before the name changes. Sealing first and renaming second leaves, after
a crash between the two, a named branch that can never be written. Recording the intent first costs
a deletion one more commit, and lets anyone finish it.

A restore could have given the old timeline a new name and only raised its term. But a compute that
was recorded before the restore and votes after it would then acknowledge commits, made through the
old URL, into the kept copy. Only a seal rules that out, so a restore seals too, and the old state
lives on as a fork at the sealed end.

## Repeating a request

Storing the idempotency key in the row that a request makes is enough for creations. It is not for a
late repeat of a deletion, which would delete the next branch of that name, and CI reuses names all
the time. So every change writes a receipt in its own transaction.
