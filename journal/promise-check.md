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

All on 4 January 2027, on virtual machines with Postgres 15.18. Unless a row says otherwise: a build
with assertions, TLS, three acceptors and the tiny limits. No run lost an acknowledged commit.

| Where | Commit | Load | Seed | Faults | Operations checked | Verdict |
|---|---|---|---|---|---|---|
| one machine, 8 cores | `41b6d1c`¹ | 61 min | 1122 | 674 | 3,016,426 | **one wrong answer**: the scratch, below |
| separate machines | `41b6d1c`¹ | 36 min | 1124 | 163 | 1,496,554 | all kept |
| one machine, 8 cores | `83147f0` | 45 min | 1140 | 516 | 2,242,500 | all kept |
| *From here on with the fix, harsher flips, resets and restores:* | | | | | | |
| one machine, 8 cores | `4562c38` | 18 min | 1150 | 204 | 903,900 | all kept |
| one machine, 8 cores | `a23f1c5` | 15 min | 1210 | 184 | 753,120 | all kept |
| separate machines | `a23f1c5` | 10.5 min | 1208 | 45 | 399,617 | all kept |
| one machine, 8 cores | `0462533` | 5 min | 1126357139 | 59 | 252,032 | all kept |
| one machine, 8 cores, release | `b522c52` | 62 min | 1258 | 713 | 3,250,829 | all kept |
| separate machines, release | `b522c52` | 38 min | 1300 | 170 | 1,193,996 | all kept |
| *From here on with migrations, times, drains and etcd's disks:* | | | | | | |
| one machine, only etcd damaged | `b522c52`² | 200 s | 727915913 | 10 | 61,261 | **a panic**, and damaged rows: etcd, below |
| the same, with the fix | before `43f88a3`² | 200 s | 727915913 | 8 | 67,006 | all kept |
| one machine, 6 cores, five acceptors, no TLS | before `977b3b8`² | 12 min | 1329 | 132 | 439,484 | all kept |
| one machine, 6 cores, roomy³, no TLS | `55f2502` | 10 min | 1342 | 111 | 381,395 | all kept |
| separate machines | `55f2502` | 10 min | 1340 | 41 | 253,684 | **wrong moments**: the clock, below |
| one machine, 6 cores, four acceptors | `49009e0` | 12 min | 1354 | 129 | 418,713 | all kept |
| separate machines, with the fix | `49009e0`² | 10 min | 1340 | 41 | 258,652 | all kept |
| one machine, 8 cores, only damaged etcd and old disks | `49009e0`² | 10 min | 1402 | 36 | 421,453 | all kept |
| one machine, 6 cores, roomy³, five acceptors, no TLS | `d50b2c1` | 10 min | 1411 | 105 | 507,141 | all kept |
| one machine, 8 cores | `9f7743d` | 12 min | 1415 | 129 | 509,165 | all kept |
| separate machines | `9f7743d` | 5 min | 1417 | 29 | 150,469 | all kept |
| separate machines, release | `28d9033` | 12 min⁴ | 1432 | 58 | 377,195 | no violation |
| one machine, 6 cores, roomy³, five acceptors, no TLS | `28d9033` | 12 min⁴ | 1433 | 116 | 559,043 | no violation |
| separate machines, release | `7e8b641` | 10 min⁴ | 1446 | 46 | 295,176 | no violation |
| one machine, 8 cores, release | `28d9033` | 20 min⁵ | 1430 | 212 | 865,085 | all kept |
| one machine, 6 cores, release, five acceptors, no TLS | `7e8b641` | 48 min | 1445 | 513 | 2,376,762 | all kept |
| *After a cap on page servers' threads:* | | | | | | |
| one machine, 8 cores, release, four acceptors | `a6d0b40` | 29 min⁵ | 1457 | 273 | 1,294,982 | all kept |
| separate machines, release | `a6d0b40` | 32 min | 1458 | 152 | 1,000,120 | all kept |
| one machine, 8 cores, release, four acceptors | `c6d5c05` | 55 min | 1558 | 566 | 2,830,247 | all kept |
| *From here on with passwords, and the review's rules:* | | | | | | |
| one machine, 6 cores, release, no TLS | `6ea0826` | 10 min | 1619 | 105 | 513,314 | all kept |
| one machine, 6 cores, release, four acceptors | `14da845` | 15 min | 1630 | 154 | 687,216 | all kept |
| separate machines, release | `9566d17` | 5 min | 1646 | 13 | 209,077 | all kept |
| *The release, after the last change to the product's code:* | | | | | | |
| separate machines, release | `6dea593` | 35 min | 1653 | 149 | 1,285,359 | all kept |
| one machine, 8 cores, release, four acceptors | `6dea593` | 62 min | 1654 | 652 | 3,177,308 | all kept |

¹ With the first version of the check on top, and the fix for PID namespaces.
² With changes on top that were committed soon after.
³ Buffers of 128 MiB, the default scratch, and the kernel's cache left alone.
⁴ Stopped to make way for a newer commit, so without the final examination.
⁵ Meant to be 61 and 37. The nemesis gave up on a refused drain (below), and the final examination ran.

**The release was checked on `6dea593`**, once in each way, and no run of it was repeated or dropped.
`make conformance` passed there too, with Postgres 15.20: 221 regression and 123 isolation tests, also
with tiny limits, and 4,873,116 replayed blocks without a mismatch.

The two-minute form that CI runs passed on two cores twelve times of twelve as root, and on `a23f1c5`
five times of five as an ordinary user. With migrations it passed ten times of ten as root, four of
them with CI's seed. There the final examination took up to 59 of its 120 seconds, so migrations now
shrink with the number of cores, which brought it to 47. With passwords and the review's rules, just
before `6ea0826`, it passed ten times of ten, six of them with CI's seed. The rarest answer that it
must hold came 16 times.

"Separate machines" were thirteen, and one for the clients: three acceptors, an object store, three
controllers with etcd, three page servers, two compute hosts and a gateway. A power cut there drops
unsynced writes.

| Seed | Power cuts | of all acceptors and the object store | of all nine others | then an empty disk | Partitions | Clocks off by 100 s | Pauses |
|---|---|---|---|---|---|---|---|
| 1124 | 121 | 32 | 11 | 34 | 20 | 15 | 7 |
| 1300 | 126 | 42 | 17 | 33 | 35 | 9 | 0 |
| 1458 | 110 | 38 | 12 | 24 | 25 | 17 | 0 |
| 1653 | 101 | 44 | 11 | 26 | 19 | 9 | 20 |

With seed 1653, four of the 44 took all thirteen machines, seven other cuts took all of etcd, and four
emptied all three page servers at once.

![Commits against faults, on separate machines with seed 1653](promise-check-power-loss.svg)

## That the check can fail

`make planted-bugs`, 40 s each, on `e6fe358` with the switches added:

| Planted bug | Its promise | Violations | Also broke |
|---|---|---|---|
| `acknowledge-on-send` | 1 | 402 | 2, 4, 5 |
| `deposed-writer-acknowledges` | 2 | 68 | 1 |
| `pages-come-from-the-newest-position` | 3 | 2,786 | 4 |
| `fork-ignores-its-position` | 4 | 135 | 3 |
| `one-acceptor-commits` | 5 | in 4 outages of 4 | 1 |

With the larger workload all five were caught again, on `28d9033` (1,094, 29, 906 and 37 violations,
and 4 outages of 4) and on `7e8b641` (372, 22, 1,192 and 184, and 3 of 3). So were they on the
release's `6dea593`: 2,120, 71, 2,000, 272 and 4 violations of their own promises.

One later run on a busy machine blamed `deposed-writer-acknowledges` on promise 1 alone. It acknowledged only the append that was under way
when its writer heard of the successor, and that breaks promise 2 only if it began after the election had returned. Now it goes on acknowledging.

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

**One damaged member of etcd spoke for the whole catalog.** etcd checks its log, but not what it reads
back from its database, and a linearizable read comes from one member's copy. Clients heard "a branch
row cannot be read", and a controller panicked on a key that had become too short. A flip that still
decoded would have been believed, in a fork's position, say. The first five such faults had met
nothing: controllers leave a member that has failed once and never return, so the nemesis now restarts
them first.

Each value now carries a checksum over itself and its key, and a failure turns the controller to the
next member. That leaves etcd's own revision of the row, which a commit compared: with that damaged,
one member would report a success that the other two had refused. So a value also carries a random
revision, and a commit compares whole values. Reading everything from two members would also catch a
row that is lost or has come back, for twice the load on etcd. That came
[later](a-second-opinion.md). In 18 strikes afterwards, 29 reads met damage and no
client did. The regression test is `a_damaged_row_is_never_served_and_the_next_member_is_asked`.

**After a clock had been ahead, a time missed commits.** A time was found by binary search over the
latest commit time so far, as Postgres's own recovery finds it. Six seconds of a clock 100 s ahead
then made every time in the next 94 s mean the state before them, with no error: 123 wrong answers in ten
minutes. For a fork that could be a state from before it was made. Only separate machines showed it,
since on one the skew is a library that Postgres does not inherit.

Taking the *last* commit stamped by then would mend this case and break its mirror: after a clock that
was briefly behind, yesterday would mean today, and cleanup would drop the difference. The log does not
say which of the two clocks was wrong. So ingest now notes each stretch of time that came twice, and a
time within one is refused, with a position to use instead. Cleanup keeps the old rule, which errs
towards keeping. The same seeds then gave 140 refusals and no wrong answer. Our first version kept the
eight longest stretches, and so would have given the old answer in a ninth; now the two oldest are
joined. The regression test is `a_time_that_a_clock_passed_twice_is_refused`.

That fix let disorder of up to a second pass as concurrency, so a smaller step still hid commits. A
later reading found that, not the check. No threshold can tell the two apart, but the order of the
log often can: a transaction reads the clock after writing its other records, so if one of those
follows a commit with a later time, the clock went back. Ingest tests that for the newest transaction,
which needs one more number stored with each commit time. Testing every transaction that is new since
that commit would have refused times wherever sessions write only temporary tables, whose commit is
their only record. Small steps can be frequent, so they are not among the eight: only the last is
stored, and a search reads the version from a second after the time that it wants.

A review then looked for false alarms. Forty pgbench clients on four cores ran inserts, savepoints,
prepared transactions, shared row locks and commits with no other record: about 420,000 transactions
in ten seconds, once with frequent checkpoints and once without. Of 101 times asked in each run, none
was refused. One way remains, by reading: a checkpoint also raises the next id, so a transaction with
no other record that stalls in its commit across a checkpoint record can have one second refused.

**No node started in a PID namespace** whose session began outside it, as the check's does. There
`getsid` gives zero, and a library's assertion failed, in builds with assertions. Every run of the
check as root repeats this case.

**A false alarm.** On separate machines, page servers logged "the manifest … is missing"
as damage for nine timelines. Each did so within a tenth of a second and was never tried again, and
no client saw it. Reclaiming deletes a timeline's manifests before its row, and in between the catalog
still told a new owner how far the timeline had been uploaded. Now the catalog confirms no owner of a
timeline that nobody can reach, and an owner that misses a manifest asks again before it reports
damage. Each half has a test. The two long runs on `b522c52` logged it 232 times, and no later one has.

Two other lines in the logs look worse than they are. A page server that was paused or cut off can miss
a layer that the shard's new owner has deleted; in the three cases that we followed up, it learned within a
tenth of a second that it had lost the shard. And the FUSE library logs an error for each reply that
the kernel no longer wants, which we take to be for the requests of a Postgres that was killed.

**On the release's separate machines** no node panicked, ended by itself or gave up a disk. Three things
stood out:

- The final examination took 101 of its 120 seconds, and three reads of computes ran out of their 20 s
  meanwhile. It evicts a tenant once for each branch, and each page server then lists the tenant's
  objects. The test S3 server never removes a folder: it had 47,397 for 594 objects, one walk of them took
  4 s, and its two cores had a load of 15. We left that as it was, so a longer run on such a disk may
  fail for this reason. Silt's own directory store removes its empty folders.
- A compute whose host had been paused for 25 s was told once that its floor was no longer kept. Its
  host learned 6 ms later that it had been replaced, which ends a lease. It got an error, not a page.
- 162 requests named a time that a skewed clock had passed twice, and were refused.

**In the release's hour** 16 logged checksum failures of ingest, and 11 disks given up by the one frail
acceptor, each came within 10 s of a fault that damages or rolls back such files. Three drains of
acceptors were not done after 15 s and were resumed; two of those ran at once, with one spare between
them. Of 2,149 logins with an old password, 2,133 were refused for the password and 16 met a fault. The
examination took 19 s, and there too 16 attempts got no answer from a node at first.

## What was wrong with the check

- It excused any compute that missed a write and never committed, as if it had been deposed. That
  would have hidden a lost commit on a compute that only read. Its own unit tests showed this. Now
  the compute must have answered before the write ended, and has one second, as the documents say.
  The long records were judged by the stricter rule.
- It took a restored branch's `forked_at` for the position of the restore, and blamed promise 4 in
  two runs. That field says where the branch left its parent. A restore is now judged by the position
  asked for, and the kept branch by what was acknowledged; both records then passed.
- Run as an ordinary user, three of six runs stopped, because the nemesis tried to copy or wipe the
  dead mounts of a compute host that it had killed. It now waits for them to go.
- The nemesis took a refused drain for an error of its own, and ended two long runs early. Silt was
  right: another fault had just taken the nodes that the work would go to. Such a drain now counts as
  no fault. Nobody looked at those runs until they were due, which cost an hour's
  run. Later runs met the refusal again, and went on.

A review then asked of each rule how it could pass on a broken system, and found five ways.
Nothing shows that any of them had hidden a bug. The same reader added the client that rotates
passwords; with a rotation that neither stopped nor fenced, it saw 47 trespasses in 30 s.

| It would have missed | Now |
|---|---|
| An audit with no rows, or a negative sum: the client could not parse it, and recorded nothing. Errors such as a duplicate key or a missing table counted as mere failures | Each breaks promise 3, and no fault excuses it |
| A fork that vanished: its deletion took "not found" for success, and only the last 16 of a tenant are examined | Each is looked up before its deletion |
| A complaint of `amcheck` about an index, if a later attempt passed | Every failed attempt is recorded, and judged as damage |
| A client that always failed, as after a change to read-only URLs | A run of 100 s or more must hold thirteen kinds of answer |
| Cleanup up to four minutes early, which two of the three windows could never show | On first branches, and with no wrong clock near, two seconds |

The last bound was first held against the record of seed 1558: none of its 13,190 such refusals came
even a moment early. A third reader went through these changes, and found no rule looser. One weakness
stays: a trespass counts as refused whatever the error, a timeout too. `errors.txt` tells them apart.

## Tests that had changed without a review

| Change | As strict as before? | What was done |
|---|---|---|
| The nemesis detached a killed host's mounts | No: it would have hidden a host that leaves them for good, which the documents rule out | It waits for them to go by themselves, and fails after 30 s |
| The replay oracle excuses missing visibility bits only where the log carried a bare map | Stricter: it excuses a subset of the pages, and still no extra bit | Nothing |
| The test of many times the scratch compares each row, instead of counting distinct values | Stricter | Nothing |
| The same test asked for a table of 7 times the scratch, not 8 | No. 8 had been a miscount, but the test could write more instead | 270 rounds and 8 times |
| Both suites with tiny limits got a scratch of 256 MiB, not 128 | Only the isolation suite needs it, for a transaction that the rule must end at 128 | The regression suite is back at 128 MiB, and passes |

## What it does not reach

Only one acceptor and one member of etcd ever lose a disk that holds something. An old or damaged
member of etcd is replaced within half a minute, and meets no other fault. On one machine Postgres's own clock is never
wrong. Databases are tens of megabytes at most, though larger than their computes' buffers. Object
storage is the test server. Import, export, tokens and the limits between tenants are left to the
end-to-end tests.
