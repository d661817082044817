# Checking the log, and checking the checks

## The first simulation passed, and proved little

It passed 10,000 seeds at its first run. With the planted bugs it needed 1,182 seeds to catch a donor
chosen by term, and never caught a commit below the term's start. That bug needs three writers to
die at particular moments and a fourth to overwrite the log, which uniform faults do not arrange.

| Change | First seed to catch a commit below the term's start |
|---|---|
| Uniform faults; the oracle waits for a contradiction | none of 10,000 |
| Writers whose last runs reach one acceptor, candidates that die early, and an oracle that asks whether any quorum *could* lose a commit | 5,474 |
| The oracle also concludes all that a client could at that instant | 2,795 |
| Candidates lose two acceptors, one after the other | 427 |

A first seed is one sample, so only the order of magnitude means anything. As the simulation now
stands the four bugs fall to seeds 0 (flush), 212 (donor), 50 (term start) and 88 (empty disk).

## The long run

| Seed | Failure | Cause |
|---|---|---|
| 5,135 | a deleted timeline was refused as "sealed" | a candidate believed the first answer; it now hears a quorum |
| 10,504 | a head went back | a real bug, told in [head.md](head.md) |
| 111,146 | "a sealed log grew" | the oracle's: a deletion had erased bytes before it saw them, so its copy was shorter, not longer |

After those, 1,000,000 seeds passed, in 826 s on eight threads of a busy machine. That was before
[the review](review-of-the-log.md) and its fixes. Run again on `b522c52`, which has them, all
1,000,000 passed, in 3,303 s on six threads at low priority. They passed once more on `63d258b`,
after the last change to the rules' code before the release, in 778 s on eight threads.

## The model

Keeping each writer's votes and acknowledgements in the state gave 1,085,630 states for only two
terms and two runs, and three terms did not finish in 25 s. Events at different acceptors commute, so
a client may as well hear a whole quorum at one instant. That left 28,277 states for the same
configuration.

| Configuration | States | Runs in CI |
|---|---|---|
| 3 acceptors, 2 terms, 3 runs, a power cut and a lost disk | 125,631 | yes |
| 3 acceptors, 3 terms, 2 runs, a power cut and a lost disk | 529,446 | with 1 run |
| `a b` to `b c`, 2 terms, 1 run | 29,165 | yes |
| `a b c` to `b c d`, 2 terms, 1 run | 2,001,796 | no |

The model does not include trimming, sealing, deletion, old disks or a writer that outbids a promise.
Only the simulation and the transcripts do.

## Mutations

Fourteen single rules were broken by hand, one at a time. At first five of them passed every test.
Four were races of five or more steps that had been reasoned out on paper, and each is now a
transcript: `head_across_forgotten_terms`, `stale_acknowledgement`, `outbidding_spares_a_successor`
and the end of `seal`. Ten thousand seeds still find none of these, nor a hand-over that ignores
promises, which the model does find. So the three checks are not redundant.

The fifth still passes: counting, for `confirm`, an acceptor that has promised a later term. The
writer stops as soon as it sees a later history, and a successor has put its own on a quorum before
its election returns, so the test of the promise is only slack.
