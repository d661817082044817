# A benchmark in the customer's shape

`pr-run` had eight warm tenants of up to 90 MB on one machine, and release 0.1 nearly met its goal
there. Measured from outside on separate machines, with one tenant of 1.8 GB, the p99 of excess was
11 s. The benchmark could not show that: it kept every row in memory, copied a tenant for each run's
stock baseline, and timed that baseline over loopback. The figures are in
[performance](performance-of-earlier-commits.md#a-fleet-on-separate-machines). This entry is about how they are made.

## Rows of any size that can still be checked

The schema, the primary and the model of its history are unchanged. A *computed* dataset makes each row
from the seed and its id, and lays rows out so that the tests' lookups can be inverted: a pull request's
repository is its id modulo their number, and its five comments are 16 rows apart. The model then
holds 8 bytes for each pull request. A second, simpler application would have been less work, but it
would have needed a second primary and a second proof that a fork shows one instant.

What it gives up, all of which makes a computed tenant easier than a real one of its size:

- There are no GIN indexes, so the two searches become views of a pull request. Foreign keys are not validated.
- Over 100 MB only small migrations are run. A quarter of a rewrite's minutes is allowed as no excess, which would hide all else.
- The audit after each run reads the ten busiest rows, where the mix sums whole tables. Every answer
  of the tests is still checked, but a stale page that no test reads goes unseen.
- Pages are frozen, and all tenants share the image of an empty database, so a cold tenant's catalogs
  are partly cached on another's behalf. An imported tenant would have its own.

## Loading

Tenants are loaded with SQL, and not imported, so that one benchmark can drive any release. `comments` is
partitioned by 500 MB, and four partitions at once are filled by `COPY FREEZE` and then indexed. On 8
cores 0.1 loads 4 GB in 26 to 30 s and 20 GB in 201 s. On separate machines the fleet takes 5.5 to 7.5 minutes,
of which the 1,970 small tenants need under three.

The first version loaded `pull_requests` beside the partitions, and failed at 20 GB after a minute: while that one
transaction was open, 0.1's compute kept every page that any session wrote, over 11 GB, and ran out of disk.
It now goes first, alone.

## The baseline of a large tenant

Each run needs a fresh copy on stock Postgres, and the floor needs several at once. Options:

| | |
|---|---|
| Copy the tenant | hours for 1,000 runs at 10 GB, and no room |
| Undo each run | dropped columns stay in the catalog, so stock Postgres grows slower with every run, which flatters Silt |
| Roll each run back | no commits are timed, and the floor's runs would lock each other |
| Reflinks or an overlay | need a certain file system, or copy a 1 GB segment when Postgres opens it for writing |
| **A stand-in** | the same seed, tables and partitions at 100 MB: the same statements with other keys |

Only the last was built. A warm lookup by key should cost about the same at any size, and what
difference there is favours stock Postgres. At 400 MB (`--stock-size`) the median was 62 ms and the floor's
processor time 89 ms, against 74 and 96 at 100 MB on another machine; it was not compared with the full size. A test
holds the statements equal at 100 MB and 2 TB.

On separate machines the baseline runs on a compute host's machine, without TLS, four runs at once. It
takes 295 to 370 ms there, not 60, since each of 180 statements crosses the network. It is timed after the runs, so
it meets other noise: in two of the first three runs the p99 of its small migrations was twice their median, which lowers
the excess of those few.

## Counting

Requests come from the nodes' metrics, which 0.1 has too, from the test S3 server, and from Prometheus's
node exporter. No counter names a run. So the mean for a run is what the cluster did during the runs less
what the primaries do alone, and it is poor where the primaries dominate: commits, WAL and processor time.
Object storage and the network are worse: the quiet minute seems to hold compaction left from the load, and one
run's mean came out negative. Gross totals beside the net ones would mend that, and are not built.
Steps are counted on five further runs of each coldness, made one at a time after the primaries stop.
Those counts include background work and requests that overlap, so they bound round trips from above. For the
catalog the bound is useless: 290 calls fell within tests that need none. The
`drop` step also holds the audit. Pages that Postgres read are its own count, which includes the audit and extensions of files.

## What went wrong

- **The first three recorded runs have no counts.** Nodes' certificates name `node.silt`, the scraper
  asked for the host's name, and a failed scrape was only printed. A trial had shown errors, but from a
  broken exporter that failed sooner. The benchmark now reads all metrics before it loads anything, and the
  test uses TLS. Those runs' times stand, and are recorded with the error.
- With three seconds of warm-up, the primary's commit p99 was *lower* with runs than without (0.44×). It now warms
  up for as long as `--quiet`. The ratio still ranged from 0.70× to 1.62× in six runs, too widely to judge a goal of 1.2×.
- One run of the old mix on 0.1 gave a p99 of 1,878 ms, from one stall of a dozen runs, and we suspected the
  new benchmark. In turns on one machine with one seed and 150 runs, the old binary measured 320, 657 and 280 ms
  (medians 82, 76, 65) and the new one 656, 266 and 209 (82, 100, 62). They are level, and a p99 of 150 runs says little.
