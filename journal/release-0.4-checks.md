# The last checks of release 0.4

Someone who wrote none of the code ran these on the release build of `15b80b004`. The fuzzer ran on a debug build of that commit. Release 0.3 is `0a3459b5`.
All shared one machine of 32 cores, at a load of 10 to over 200. **They found no lost commit, no wrong answer and no regression.** One run did not reach its end.

## An outside check of the promises

It records what clients send and hear while nodes fail, and judges that record. Eight seeds cover its eight layouts, and each had two minutes of basic rounds.

| Seed | Faults | Acknowledged commits | Violations |
|---|---|---|---|
| 1 | 66 | 13,154 | lost forks |
| 2 | 67 | 17,028 | lost forks |
| 5 | 56 | 13,739 | lost forks |
| 6 | 98 | 20,465 | lost forks, a wait for a vouch, a refused time |
| 8 | 65 | 13,199 | lost forks |
| 11 | 96 | 6,367 | lost forks |
| 12 | 58 | 11,012 | lost forks |
| 15 | 62 | 9,975 | lost forks |
| All | 568 | 104,939 | 10 |

Of the faults, 200 were orderly stops without a drain. The clients also made 29,066 reads and 6,568 audits, and 1,323 commits had an unknown outcome. All ten violations are known issues.

- **Lost forks, eight times.** Each run empties the catalog and restores a snapshot. That [forgot](bugs/lost-catalog-lost-later-branches.md) 659 forks in all, which were made just before and never written. The operator had to accept the loss each time.
- **A wait for a vouch, once.** One acceptor lost power while another was put back on an old disk. It [waited](bugs/old-disk-voted.md) for `silt node vouch`.
- **A refused time, once.** At that moment one of four acceptors was paused and another had no power. The [refusal](bugs/old-times-need-a-majority.md) named an LSN.

The judge caught all 80 forgeries of seed 11's record. Two more found no event to spoil.

## The upgrade from 0.3, and old data

`silt-promises` went from 0.3 to 0.4 node by node, with rollbacks, on seed 4. It kept all 16 of its promises through 106,388 commits, 65 restarts of the procedure and 20 other faults.

A directory that 0.3 wrote until it was killed opened with no difference in 117 states and 1,061,395 rows.

## The fuzzer

Ten minutes with four jobs ran seeds 904001 to 904017. All 17 rounds passed, with 22,295 steps. The time limit cut the last four short.

## Scripts of earlier faults

| Set | Passed | The others |
|---|---|---|
| cases | 52 of 54 | One needs a command that was never built. One cuts a message short, and a mended copy passes. |
| finds | 159 of 168 | Six show known issues. Two assume 0.3's defaults, and mended copies pass. One gave no verdict, as told below. |
| finds under stress | 5 of 5 | |
| bugs | 83 of 85 | Two need a build of 0.1, and could not run. |
| findings | 32 of 32 | |

The script with no verdict pauses the only compute host for 1.5 s during a login, which failed with "compute-1 is down". A host that most nodes miss counts as down after half of `--down-after`, which is also 1.5 s.
To learn the cause, it was repeated eight times on each release. That happened twice on 0.3, and never on 0.4.

## The disasters did not finish

One further run was `silt-promises local --length 1m --seed 904 --disasters`. Its record of 301,009 commits and 23 faults kept all 15 promises. But **it failed in the sixth of eight disasters**,
`hasty-rescue`, after waiting two minutes for a lost disk to be replaced. It was not repeated.

The disaster before that restores a catalog whose disks have all been replaced. Eight timelines never found their WAL afterwards, and the check waits until no timeline names an old disk.
They seem to have been purged since the backup: the log shows the deletion of one, and the other seven were left out of the last two moves, which took over 50 timelines each.
[The runbook](../docs/runbook.md#what-an-old-catalog-keeps) says that such branches wait for a rescue, as it did in 0.3. The check does not take that step.

## What was not checked

- The disasters `power-cut` and `stalled-survivor`, and the examination after `hasty-rescue`.
- The outside check's other eight seeds, and its mix of releases. It has no replicas, slots, splits or roles' own passwords, so only `silt-promises` checked those under faults here.
- Usage under load and faults. It has one end-to-end test with restarts, and unit tests.
- The objects of usage and the second format of a report's tally, which no archive of old data has yet.
- The plugin `wal2json`, which no test names.
