# The main job's speed, with both sides treated alike

**The question.** The [unreleased work](unreleased-work.md) had an excess of 21–25 / 113–169 ms, but [its forwarder answered `BEGIN` itself](the-forwarder-answers-begin.md#why-it-was-taken-out). What is left without that?

**Method.** `far.sh bench pr-run --fleet --tenants 100 --size 750MB --runs 150 --quiet 3s`, with `SILT_MEMORY_CACHE=128MiB`. The two builds took turns on one virtual machine of 32 cores that ran nothing else.
Each ran its own benchmark, with a new seed each time. Times are p50 / p99 in ms. No run failed, no answer was wrong, and no turn was repeated.

## A cache of 4 GiB

The new build is `de1bd99e`. It has the speed work that was kept, and none of the later fixes.

| | First turn | Second | Third |
|---|---|---|---|
| Excess, `b6066dac` | 143 / 370 | 171 / 385 | 2,029 / 6,273 |
| Excess, new | **106 / 270** | **101 / 234** | 258 / 859 |
| The largest tenant's misses in series, p99: old and new | 53, 48 | 56, 41 | 61, 37 |
| A primary's commit p99, with runs over without: old and new | 0.98, 1.42 | 1.15, 0.50 | 3.98, 2.19 |
| A round trip to the nodes: old and new | 2.3, 2.5 | 2.5, 2.4 | 10.7, 3.7 |
| Seconds that the processors waited for their host: old and new | 6, 31 | 10, 4 | 1,712, 636 |

The benchmark rejected both third turns, since the machine was starved and their primaries missed their rate. **The median misses its goal of 50 by about 50 ms, and the p99 is at its goal of 250.**

The ratio of commits' p99s ranges from 0.5 to 1.42 in sound turns. Its baseline is three seconds long, so these turns cannot tell 1.2 from 1.4. [Another entry](reading-ahead-of-ingest.md#a-primarys-commits-beside-runs) has the older ones.

## A cache of 75 MB

The new build is `530f0e84`, which also has [the shorter lead and close misses](misses-in-a-small-cache.md), the outgoing queue and the checked reads. The benchmark accepted every turn.

| | First turn | Second | Third |
|---|---|---|---|
| Excess, `b6066dac` | 346 / 2,061 | 257 / 935 | 246 / 829 |
| Excess, new | **229 / 863** | **177 / 848** | **181 / 559** |
| Waiting for misses, old | 112 / 1,182 | 86 / 602 | 95 / 659 |
| Waiting for misses, new | 75 / 369 | 73 / 479 | 70 / 442 |
| Waiting for quorum rounds, median: old and new | 52, 24 | 47, 20 | 43, 20 |
| Waiting for commits, median: old and new | 70, 68 | 60, 54 | 55, 54 |
| The compute's start, median: old and new | 46, 34 | 39, 30 | 39, 30 |
| A primary's commit p99, with runs over without: old and new | 2.07, 1.91 | 1.43, 1.41 | 1.41, 1.26 |
| Seconds that the processors waited for their host: old and new | 178, 271 | 34, 2 | 2, 6 |

**Both goals are missed in every turn.** The median has fallen by about 70 ms, of which rounds are 25, misses 20 and the start 9. The p99s overlap, so their gain is not established.
Misses take 70 ms of the median run and 370 to 480 at the p99. With the median's other 105 ms they are most of what is left.

## What stands in the way

[A trace of single runs](the-rest-of-a-run.md#what-is-left-against-the-roofline) gave the parts of an excess of 117 ms, at a round trip of 2.15 ms. It was not taken again, and the start has since fallen from 64 ms to about 58.

| Part of the median run, in ms | Traced | This design's limit |
|---|---|---|
| The fork and its connection | 64 | 35 |
| 18 commits | 54 | 50 |
| 10 rounds after a foreign key's check | 19 | 19 |
| 10 misses | 33 | 22 |
| The forwarder's two hops, and the backend's extra work | 50 | about 25 |
| The allowance | −113 | −113 |
| **The excess** | **117** | **about 40** |

A whole run takes about 670 ms against a limit of about 590. So the goal needs nearly every part at its limit, and no single change is worth over 30 ms.
The two largest would change a promise or the protocol: no round after a foreign key's check, and acceptors that tell the forwarder of a commit.
With a small cache, the tail is [lookups that nothing predicts](misses-in-a-small-cache.md#what-stands-in-the-way).

**Not done.** A late page is not asked of a second page server, since that one is usually cold. [Placement by stolen time](slow-machines.md) has only unit tests. The full fleet has not run on separate machines since these changes.
