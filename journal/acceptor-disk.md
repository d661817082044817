# One journal, an index, and what to do when the disk lies

An acceptor has 100,000 timelines, nearly all idle, and may forget no vote of any of them.

## The index is a checkpoint

Files for each timeline cost a sync each, so there is one journal. Replaying all of it at start-up
and holding every timeline in memory would break the limits on restarts and on idle memory, so a
B-tree holds each timeline as of a checkpoint. With 100,000 timelines it is 38 MiB and opened in 316
and 381 ms (`cargo bench -p silt-acceptor -- fleet`, after a clean stop, on a busy machine). That
includes checking every page, which is needed: a flipped bit in a key would make a timeline look
new, and it would vote twice. These alternatives were rejected on paper and not built.

## A torn tail or damage

A batch is written only after the one before is synced, so any valid header beyond an unreadable
batch proves damage. That leaves the last batch, which is the likeliest to hold a commit that only
one other acceptor has. An empty batch, written after each sync and not itself synced, covers that.
Headers are checksummed with their place and a secret, or a tenant could put one in its own data.

Damage to entries that have not reached the index loses an unknown set of promises, so the only
sound repair is to become a new member. Damage behind the index loses only bytes whose place is
known, and those are copied from a peer, so that one bad sector does not move 100,000 memberships.

The seeded crash test of the store has passed 10,000 seeds (`SILT_SEEDS`); CI runs 150.

## A full disk: the first design deadlocked

Only a checkpoint frees segments, and a checkpoint may need the index to grow. The first design gave
up spare segments to make room. But the disk counts as full exactly when the spares have run down,
so there were none to give. A failing test on the simulated disk led to this, and a ballast file
replaced it. By hand on three 120 MB file systems, filled to the last byte: writers were refused, two
acceptors were killed and started, and all 41 acknowledged inserts were there when writing resumed.

The same trial found that an acceptor would not start while object storage was unreachable, since it
opened the store first. It now opens it on first use.

## Sharing a disk that runs short

A fixed quota for each tenant wastes the disk or overcommits it. Letting a tenant hold four times
what is still free refuses the heaviest first and always leaves room for lighter ones, with one
constant and no count of tenants.

## Old copies

A count of starts cannot catch a copy taken from a running node, and a mark that is reported every
few seconds misses a rollback of the last few seconds. Making each acknowledgement wait for a witness
would put the catalog on the commit path. So the mark goes to the catalog at once and then every
50 ms, at the price of up to 20 catalog writes a second for each busy acceptor, and writers carry it
to peers. Since a mark makes an acceptor give up its disk, and computes belong to tenants, marks
that clients carry are signed. `docs/internals/acceptor.md` says what still goes unseen. With
`SILT_PLANTED_BUG=old-disk-votes`, all four tests that put an old disk under a running server fail.

## 30 GB past a stopped acceptor

`silt bench laggard`, release build, default options, one run. The machine was shared, with a load
average of 73 to 135 on 32 cores, so the times are poor and vary with the neighbours.

| | Measured | Goal |
|---|---|---|
| Log missed | 32,225 MB, at 70 MB/s | 30 GB |
| Most on any acceptor's disk | 304 MB | 2 GB |
| From its start until commits depend on it | 0.84 s | 10 s |
| Another tenant's commit p99, worst phase over all acceptors up | **1.55**, a miss | 1.5 |

That p99 was 23 ms with all up, 36 ms with one stopped and 27 ms while one caught up. With one
stopped a commit needs both survivors, not the faster two of three, so some rise is expected; how
much of this one was the neighbours is unknown. A 3 GiB run just before gave 0.89, 338 MB and 2.2 s.
The acceptors' peak memory was 162 to 290 MB.
