# A hostile reading of the log

The rules, their client, the acceptor, the controller's moves and the compute were read as an enemy
would read them. No fault was found in the rules that the simulation drives, nor in the scratch's
rule or the list of records that need not wait. Every defect lay in a shell around them, in what one
part took on trust from another.

## A restored disk lost commits if it started before the controller

A starting acceptor asked the catalog whether its disk was an old copy, and after two seconds took
one peer's word instead. But the peer that is at hand may be the very one that missed the commits.
With one disk restored, a laggard beside it and no controller, the head and a new writer both came
out at 5,000 of 10,000 acknowledged bytes. The catalog knew better, and would have said so too late.

The fallback exists so that running computes survive without a controller, and they need neither
elections nor heads. So those two now wait for the catalog. That costs nothing, since nobody can
wake or fork a branch without it. Waiting for all peers instead would have broken the promise that
two intact acceptors carry on.

On a cluster, we copied a disk (once running, once stopped), made one commit with another acceptor
down, killed everything at once and restored the copy. Both times the branch was refused until the
third acceptor was back, and then had the row. What the catalog never heard of still cannot be
detected; `docs/internals/acceptor.md` says exactly what that is.

## Acceptors believed a compute

The rules assume clients that crash, not ones that lie, and the server checked only *which* timeline
a compute named. Each of these has a test in `crates/acceptor/tests/sockets/hostile.rs` that failed.

| A compute could | Harm beyond its own log | Now |
|---|---|---|
| name any membership with a higher number | log on any disk; a branch that cannot be sealed, moved or deleted | it must be in the credentials, at a peer or in the catalog |
| promise itself the last term | nobody can fence it, so its log is never freed | computes get the lower half of the terms |
| show a peer a mark of `u64::MAX` | that peer never again witnesses a rollback, for any tenant | marks are signed with a key that all acceptors share |
| open any number of connections, each with 1,024 calls of 64 MiB | the server's memory | 16 connections, and a budget on each |
| vote after the tombstones had expired | a deleted timeline gets a writer | credentials say when they were issued; old ones need the catalog |

Two other fixes were weighed and not built. Signing memberships would put a signature in every
request. Keeping tombstones for ever would cost a row for each of 52 million branches a year.

## Waits that added up

With no majority a connection took about 20 s to fail: the old compute's patience, and then, as the
gateway tried again, a new compute's election. Shorter patience would fail commits whenever disks
are slow. So a connection now races its wait against polls, which need no disk, and fails only if no
majority has answered *those* for 3 s. Four connections in a row were refused after 3.1 to 3.7 s.

A writer refused for space was reported as a crash, and as "no majority" if one disk was full and
another down. It is now error 53100 and says that the disks are full. The compute is still ended:
Postgres cannot take back a commit whose record it has written.

## A laggard that nobody looked for

The test of a laggard beside offloading peers timed out once on a busy machine. Only members with log
on their own disks looked for laggards, so if both had moved all of it to object storage, nobody did.
We did not see the state of that run, but one commit large enough to be moved whole stalls in the same
way. A member now looks for as long as it has log in either place.

## Three oracles that had been changed

- **"A sealed log grew", from `==` to `<=`.** As strict. A seal first extends the oracle's log to its
  position, so the two differ only if a deletion has erased those bytes. Growth fails as before.
- **Visibility maps made by `CREATE DATABASE` may lack bits.** The reason is right, but the excuse
  covered any map that the log had ever carried as an image, with its bits or not. It now covers only
  one whose image had none. Stock recovery, the other witness, excuses no bit.
- **Recovery without the launcher for logical replication.** As strict. It removes a reader that wrote
  after recovery had ended; every byte is still compared.

Two socket tests were changed in turn. To show that a writer keeps its term, they required term 1,
and one failed 14 times in 48 runs made 24 at once. No errand had campaigned: the writer had been
*elected* in term 2, which happened once in 80 further runs. We take the cause to be a repeated vote
whose refusal overtakes the grant when a sync is slow. They now compare with the term that was won.

## A second reading, before the release

Every file of the log's crates was read again by someone who had written none of it. The rules, the
journal and the store gave nothing. Two defects were found, and each has tests that failed.

**A peer that came late was never asked.** A starting acceptor gave each peer 250 ms, and once the
catalog had answered it never asked again. The documents said that a witness which turns up later
still exposes the copy, and that was true only of the catalog and of writers. So an old disk whose
only witness was a peer that started after it kept its seat for good, and beside a laggard it was a
majority without the lost commits. It needs a catalog that has missed them too.

Asking again until every peer has answered is not enough. A peer keeps one mark of each node, and as
soon as it serves, writers show it the copy's new and higher marks. So a starting acceptor also shows
each peer the mark that it holds, before it serves. Keeping a mark for each of a peer's starts would
also cover a partition between the two, but it changes the stored format, and was not built.

**A compute could leave a log that nobody could seal.** Acceptors stored histories of up to 4,096
terms. One of exactly that length, with nothing committed, has no room for the sealer's term, and the
seal campaigned until its patience of two minutes ran out. As with terms, computes now get half.

## Left as it is

- An acceptor that holds none of a timeline's log when it misses the deletion keeps that row for ever.

Two more were left then and [mended later](limits-between-tenants.md): log that is never committed,
and readers at the disk limit.
