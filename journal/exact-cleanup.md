# Cleanup that is exact, and knows when not to run

## The problem

Dropping whole layers once newer ones cover them frees nothing here: with 6,000 branches an hour,
some branch point always lies inside every layer. So cleanup has to look at single versions, which
means reading and rewriting history, and that is too dear to do whenever the horizon moves.

## What is kept

The kept positions cut a key's history into spans, and only a span's last version is ever read. It
could always be stored as an image, which costs exactly one page for each readable version. But
between two close branch points a page usually gets a record or two, so we keep the chain unless its
image is smaller. That is why `silt bench history` ends far below the bound.

## When it runs

We considered rewriting single layers, which would make the steps small. It does not compose with
images: replacing a span's last record in one layer is what frees the records in another, so the
layers would have to be chosen together. We did not build it. Instead all runs below the horizon are
rewritten at once, and only when a fifth of them is garbage, so each rewrite is paid for by what it
frees and at most 1.25 times the needed bytes stay.

Finding out by reading would cost as much as half a rewrite, every time. So each survey records, for
every kept position, the bytes of which it is the *last* reader. Those bytes cannot become garbage
while it lives, so the bytes of the positions that have gone, plus what is new and what was erased,
estimate the most that can be gained, from the manifest and a few directories. Charging the first
reader is simpler, but puts the whole database on the oldest branch, which is the next to expire.

The estimate takes a new version to replace about its own weight. A tiny record that starts a full
page afresh breaks that, and then delays a cleanup; it never loses anything.

## Measured

One run of `silt bench history`, release build with 32 KiB blocks, on 32 cores at a load average
near 100 from other work: 5,000 branches under 20,000 records a second, then nine in ten deleted.

| | |
|---|---|
| Stored before, after | 242 MB, 159 MB |
| Page versions that the 486 survivors can read | 1,918 MB |
| Stored over readable (goal 1.5) | 0.083 |
| Cleanup | 9.4 s |
| Commit p99 without, during (goal 1.5 times) | 13.2 ms, 19.0 ms: 1.43 times |

Every survivor read right. The commit ratio has little margin, and on so busy a machine it says
little either way.
