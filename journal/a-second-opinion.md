# A second opinion from etcd

## The problem

After [the promise check](promise-check.md) met a damaged member of etcd, each row got a checksum. That
cannot show a row that is not there. A member builds its index from its file when it starts, so one
flipped bit in a key loses that row, or brings back its version before.

We first listed this as a limit. Reading the controller with it in mind showed that it loses data:

| The member has | Then |
|---|---|
| lost a pin | cleanup drops the fork point of a live branch, or reclaims its whole parent |
| lost a tenant | the window counts as zero, and all history goes |
| an old timeline, without members | its log counts as empty, so a fork or a restore misses every commit |
| any wrong row that a commit compares | it applies and acknowledges the commit, which the other two refuse |

The last was the surprise. Members agree on the order of commits, but each judges the comparisons
against its own copy. Tests in `catalog/tests/damaged_member.rs` flip that one bit in a real etcd of
three. Without confirming, the pin was missing and the old row was believed. The random flips of the
promise check had never caused a violation this way.

## Options

Only the last was built.

| Option | Against it |
|---|---|
| etcd's own check of its members | it runs at a start or now and then, and cleanup may come first |
| Confirm only the reads that justify deleting | each new caller must know that it is one, and the false commit remains |
| Ask two members for every read | a remote follower takes three round trips where a local leader takes one, and a run makes dozens of reads in a row |
| The same, with the second not asking the leader | one that lags agrees with one that has lost the row |
| **Confirm everything, but a transaction as a whole** | the connect path needs an exception |

A commit compares all that it read, so its reads need no second member. It is enough that one shows
the commit's write, at the commit's revision, which takes one round trip. Plain reads go to two members
at once. If those differ, perhaps only because a commit came between, they are repeated at one revision,
and a member that is outvoted then is logged and asked last.

The exception is a successful transaction that writes nothing, on the way to a connection. A damaged
member can make that honour an old token or password. It cannot make up a lease, which is a write.

## What it costs

Medians of 30 runs, in ms, before and after. Three members stood behind a relay that added 10 ms to a
round trip, so that trips outweigh the noise of a busy machine. The controller had one member beside it.

| That member | Fork | First connection | Second | Drop | Fork, first and drop |
|---|---|---|---|---|---|
| leads | 116, 106 | 196, 242 | 114, 121 | 198, 234 | 510, 582 |
| follows | 244, 200 | 366, 371 | 236, 242 | 384, 309 | 993, 880 |
| follows the other | 239, 209 | 371, 379 | 239, 231 | 371, 319 | 981, 907 |

So a run takes about seven round trips more through the one controller beside the leader, and seven to
eleven fewer through the others. It gains because forks and drops now read more of their rows side by
side. In the first version, a drop beside the leader took 344 ms against 229, since it read again from
two members what it had just written.

etcd serves one more read for each commit, and background reads twice. That load was not measured.
With the embedded catalog, or fewer than three members listed, nothing is confirmed.

The promise check kept every promise with it on one machine: for eight minutes with 82 faults of ten
kinds, four of them a damaged member (seed 1620), and for four minutes on the first version (seed 1604).

## What a review found

Neither gave a wrong answer, but both let one member of three hold up the other two.

**A frozen member was asked to break ties.** When two answers differed, the third member was asked
before the read was repeated at one revision. Intact members differ whenever a commit comes between
them, so such a read waited out both attempts at the frozen one, six seconds. Now the two are first
asked again at the later of their revisions. The third helps to choose a revision only if that fails,
as it does when a damaged member has counted ahead.

**A slow member kept its place.** Another was asked only after a second, so one that took 600 ms
added that to every confirmed read and commit, for good. Another is now asked after 250 ms. That figure
is a judgement: well above a healthy round trip, and not tuned.
