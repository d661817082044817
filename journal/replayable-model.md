# A seed fixes a history of the layers' model

**The problem.** CI once failed `every_read_matches_the_model`, and its message was lost. The seed could not repeat it: of 16 seeds that were run twice, 15 diverged.

| What the machine decided | Now |
|---|---|
| the order in which blocking threads end | Such work is a task, which waits a drawn number of turns before and after. |
| layers' ids | They are drawn from the seed. |
| whether the kernel has a file's page in memory | That is drawn too, so both ways of reading are tested. |
| the order of two hash tables, of a directory's files, and the disk's free space | The tables and the listing are sorted, and the space is fixed. |

[`silt_base::simulation`](../crates/base/src/simulation.rs) holds the seam, and a release build has only the plain calls. A single real blocking thread was no option, since it still races with the tasks.
Each of 300 seeds that were run twice ended with the same objects, clock and generators.

Simulated work is never interrupted, so one test keeps the real threads. It could use up its 200 attempts at a read while a flush had no processor. Each attempt now waits on the paused clock, which waits for those threads.
It does not check the bound on replay, which [two owners can still break](bugs/reads-replayed-more-than-the-bound.md) in a rare order.

## What is known of CI's failure

Its cause cannot be proved. In 3,000 plain and 1,000 cramped histories of the store as it then was, the only failures were two reads that [replayed too many records](bugs/reads-replayed-more-than-the-bound.md).
Two earlier searches, of 6,600 and 10,000 histories, each met that failure once and no other. At those rates a run of 40 seeds fails once in 40 to 250, so it is the likely cause.

## Overlapping cleanups

The model had missed the cleanup that stored [premature images](premature-images.md), although each of its values is a hash of all the records before. That bug needs a cleanup which waits
for a merge between two of its sections, while later runs are merged in sections and given up. A third kind of history now brings that about.

| How the history was steered | Seeds of 80 that caught the planted bug |
|---|---|
| any put may stall, amid bursts of uploads and cleanups | 1 |
| only background puts stall, once | 0 |
| only background puts stall, again and again | 2 |
| the first put after a cleanup's section stalls, and images are ten times rarer | 5 |
| the same, with today's switch, which reads further than the real bug did | 6 |
| erasures are ten times rarer too, and every key is read after each round | 18 |

Our wrong guess was that more stalls would do. Most of the damage was done and then hidden, by a later image or erasure of the same key.

## What 1,500 such histories found

None read a wrong value. Three counted orphans while a merge was under way that the last cleanup had made due, which was the test's fault.

One, seed 599, took over ten minutes and was ended. A tenth of its requests failed, and in the formats of 0.3 a merge has no sections, so two large merges never succeeded.
They were repeated several times a second, although each failure pauses for five. By our reading, each failure sets a timer of its own, and each timer can start both merges again.
That is open. The test on real threads has no such histories, since it could meet this one by luck.
