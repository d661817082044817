# Checking the promises from the outside

[docs/promises.md](../docs/promises.md) describes the check. This entry says why it has that shape,
exactly what has been run, and what went wrong, in Silt and in the check.

## The shape

A general linearizability search grows badly with unknown outcomes, and a fault run makes thousands.
So each write names the write that it follows, and fails if that is not the lane's tip. The order is
then in the record, an unknown outcome is just a leaf that may or may not be seen, and judging is a
few sorts. Forks need no model of their own: what a child inherited is handed to its parent as one
more read at a position. No other design was built.

The workload and the checker were written from the documents and the public interfaces. The
implementation was read afterwards, to plant bugs and to explain failures.

## What ran

All on 4 January 2027, with debug assertions and TLS, on virtual machines.

| Where | Commit | Load | Seed | Faults | Operations checked | Verdict |
|---|---|---|---|---|---|---|
| one machine, 8 cores | `41b6d1c`¹ | 61 min | 1122 | 674 | 3,016,426 | **one wrong answer**: the scratch, below |
| separate machines | `41b6d1c`¹ | 36 min | 1124 | 163 | 1,496,554 | all kept |
| one machine, 8 cores | `83147f0` | 45 min | 1140 | 516 | 2,242,500 | all kept |
| *From here on with the fix, harsher flips, resets and restores:* | | | | | | |
| one machine, 8 cores | `4562c38` | 18 min | 1150 | 204 | 903,900 | all kept |
| one machine, 8 cores | `a23f1c5` | 15 min | 1210 | 184 | 753,120 | all kept |
| separate machines | `a23f1c5` | 10.5 min | 1208 | 45 | 399,617 | all kept |
| one machine, 8 cores, after the last fixes | `0462533` | 5 min | 1126357139 | 59 | 252,032 | all kept |

¹ With the first version of the check on top, and the fix for PID namespaces.

That is 1,845 faults and 9,064,149 operations. The two-minute form that CI runs passed on two cores
twelve times of twelve as root, and on `a23f1c5` five times of five as an ordinary user, each with a
new seed.

No run lost an acknowledged commit. **The hour was not clean**: its build was older than the fix
below, and it met that bug. No fixed build has yet run for a whole hour, nor for half an hour on
separate machines. `make promises LENGTH=1h` is what remains to be done.

"Separate machines" were thirteen, and one for the clients: three acceptors, an object store, three
controllers with etcd, three page servers, two compute hosts and a gateway. In the longer run 121
faults cut the power, which drops unsynced writes. Of these, 32 took all acceptors and the object
store at once, 3 all acceptors, and 11 all nine other machines; after 34, the disks were emptied too.
The rest were 20 partitions (5 of them of a majority), 15 clocks set off by 100 s, and 7 pauses.

![Commits against faults, on separate machines](promise-check-power-loss.svg)

## That the check can fail

`make planted-bugs`, 40 s each, on `e6fe358` with the switches added:

| Planted bug | Its promise | Violations | Also broke |
|---|---|---|---|
| `acknowledge-on-send` | 1 | 402 | 2, 4, 5 |
| `deposed-writer-acknowledges` | 2 | 68 | 1 |
| `pages-come-from-the-newest-position` | 3 | 2,786 | 4 |
| `fork-ignores-its-position` | 4 | 135 | 3 |
| `one-acceptor-commits` | 5 | in 4 outages of 4 | 1 |

To see that the power cuts were real, the separate machines ran once with `journal-skips-sync`. We
expected lost commits. Instead, at the first cut all three acceptors learned from the catalog that
their disks had gone back, and gave them up. The check failed on "service returns", for 51 of 55
examinations, and no client was told anything false.

## What it found in Silt

**A flipped bit in a compute's scratch became a row.** The scratch had no checksum, and Postgres's
own are off. Postgres would also have logged such a page, which makes the damage permanent.

At first the check missed it. It flipped one bit in each file and did not audit the filler that makes
up most of a page, and dozens of such faults passed. Silence from a fault that should at least cause
errors was the hint, and a search of the crate for "checksum" found nothing. With up to 64 bits a
file and every byte of a cell audited, two runs of 200 s failed, with 19 and 1,101 wrong answers
(seeds 1143 and 1144, `--faults flipped-bits`). The old, gentle fault then found it too, 41 minutes
into the hour: one bad row, a second after the flip, on that host, and right again on the next
compute.

The scratch now keeps a CRC in memory for each half page, and a mismatch discards the compute. Seed
1143 then passed, with 14 computes discarded. The regression test is
`a_flipped_bit_in_the_scratch_is_an_error_and_not_a_page`. The cost of the CRC was not measured.

**No node started in a PID namespace** whose session began outside it, as the check's does. There
`getsid` gives zero, and a library's assertion failed, in builds with assertions. Every run of the
check as root repeats this case.

**A false alarm.** On separate machines, page servers logged "the manifest … is missing"
as damage for nine timelines. Each did so within a tenth of a second and was never tried again, and
no client saw it. Reclaiming deletes a timeline's manifests before its row, and in between the catalog
still told a new owner how far the timeline had been uploaded. Now the catalog confirms no owner of a
timeline that nobody can reach, and an owner that misses a manifest asks again before it reports
damage. Each half has a test.

## What was wrong with the check

- It excused any compute that missed a write and never committed, as if it had been deposed. That
  would have hidden a lost commit on a compute that only read. Its own unit tests showed this. Now
  the compute must have answered before the write ended, and has one second, as the documents say.
  The long records were judged by the stricter rule.
- It took a restored branch's `forked_at` for the position of the restore, and blamed promise 4 in
  two runs. That field says where the branch left its parent. A restore is now judged by the position
  asked for, and the kept branch by what was acknowledged; both records then passed.
- Run as an ordinary user, three of six runs stopped, because the nemesis tried to copy or wipe the
  dead mounts of a compute host that it had killed. It now detaches them.

## What it does not reach

Reads at a time rather than a position, more than three acceptors, draining, the gateway without
TLS, old or damaged disks of etcd, and release builds. Only one acceptor of the three ever loses its
disk in a run. Databases are a few megabytes, though larger than their computes' buffers.
