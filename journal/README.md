# The journal

One entry for each decision that shaped Silt: the problem, the options with their numbers, and the
wrong guesses. An entry says what was true when it was written; the
[architecture](../docs/architecture.md) and the [internals](../docs/internals) say what is true now.
The [glossary](../docs/glossary.md) explains the project's own words.

A `.patch` beside an entry is an option that lost, as it was measured. Most no longer apply to the
newest code: [the list below](#the-patches) names the commit for each.

The lists below are a way in, and a new entry needs no line in them: `head -qn1 journal/*.md` prints every title.
Each mended fault has a file in [`bugs`](bugs/README.md).

## The goal, and the whole system

- [The main job](main-job-and-target.md): why one number, the p99 of a pull-request run's excess.
- [Where the time goes](where-the-time-goes.md): the full fleet's phases beside their limit, and what its machines did meanwhile.
- [The client asks the quorum](the-client-asks-the-quorum.md): one round trip for a statement, with no clock; [the term port](the-term-port.md) and [the forwarder](the-forwarder.md).
- [Starting beside the commit](starting-beside-the-commit.md): three chains that now overlap, and one gate.
- [The rest of a run](the-rest-of-a-run.md): what the median still pays, against the roofline.
- [The forwarder answers `BEGIN`](the-forwarder-answers-begin.md), which was taken out again, and [whole tables](whole-tables.md): the median's round trips, and the tail's misses.
- [Misses in a small cache](misses-in-a-small-cache.md): scans that evicted their own read-ahead, fills on a slow link, and what did not help.
- [Slow machines](slow-machines.md): forks go elsewhere, and why a late page does not.
- [Speed without the shortcut](speed-without-the-shortcut.md): today's excess against `b6066dac`, and what stands in the way.
- Release 0.4 [against 0.3](timing-release-0.4.md), [on separate machines](release-0.4-on-separate-machines.md), and [its last checks](release-0.4-checks.md).
- [The baseline](baseline.md): the first version that worked, and the burst that broke it.
- [The main job on 17 machines](many-machines.md): what doubling gains, and the tenant that capped it.
- [A benchmark in the customer's shape](a-true-benchmark.md): 2,000 tenants, rows of any size that can be checked, and what it leaves out.
- [What is idle costs a row](idle-costs-a-row.md): no node hears of a branch until it is used.
- [Balancing by work](balancing-by-work.md): other page servers for a popular tenant, and a gateway beside each host.
- [An idle fleet, and failover](idle-fleet.md): 100,000 branches, huge pages, and a leak that was none.
- [The hard cases of history](hard-cases-of-history.md): a hot page, thousands of branch points, a large tenant.

## The log

- [The shape of the protocol](log-protocol.md): no sessions, and clients that repair acceptors.
- [Finding the head](head.md): a fork that needs no word from the writer.
- [The acceptor's commit path](acceptor-commit-path.md): segments, threads and batches.
- [The acceptor's disk](acceptor-disk.md): one journal, an index, and disks that fill or lie.
- [What an acceptor reads back](checked-reads.md): every file, and what checks it while the acceptor runs.
- [Enrolled disks](enrolled-disks.md): telling a disk that a restore undid from one that an old catalog lacks.
- [Trimming](trimming.md): the log waits for object storage, and never for a laggard.
- [Disks that come back](disks-that-come-back.md): how 0.1 lost commits, why no check saw it, and rescuing a branch.
- [Commit throughput](commit-throughput.md): fewer wake-ups on the way of a query, and still a miss.
- [Commits beside runs](commits-beside-runs.md): a primary's p99 waits for processors; who gets them first, and bursts.
- [Our own transport](own-transport.md): a small framing, chosen by counting thread hand-offs.

## Pages and history

- [Replay in Rust](replay-in-rust.md): no Postgres process on a page server.
- [Runs, blocks and compression](layer-format.md): the format of layers.
- [Directories in pages](paged-directories.md), [merges in sections](merges-in-sections.md) and [partly resident shards](partly-resident-shards.md): what 2 TB needs.
- [Cold tenants](cold-tenants.md): few, large, parallel requests to object storage, and a cache that outlives a restart.
- [Short chains](short-chains.md): images are made at ingest, so a read replays little.
- [Ingest against crash recovery](ingest-speed.md): the same bytes on both sides, and a second thread.
- [Exact cleanup](exact-cleanup.md): dropping single versions, and knowing when not to.
- [The end of the history window](history-horizon.md): from "seven days" to a position.
- [A time is the last saved record](a-time-is-the-last-saved-record.md): why it is no longer the last commit, and what that deleted.
- [What a time means](what-a-time-means.md): the last commit, restores, and why five wrong answers were missed.
- [Any page server reads](any-server-reads.md): failover without a controller, and one owner for writes.
- [Reusing a generation](reusing-a-generation.md): reopening a timeline without deposing its siblings.
- [Leaving a page server](leaving-a-page-server.md): telling a frozen one from one that is ingesting.
- [Manifests in parts](manifests-in-parts.md) and [an index of dates](an-index-of-dates.md): no cost may grow with a tenant.

## Postgres

- [Stock Postgres on FUSE](stock-postgres-on-fuse.md): the seam is the file system, not a patch.
- [A sandbox for a tenant with a shell](sandbox.md): seccomp for the network, no `/proc`, and what a start costs.
- [A preloaded library](preloaded-library.md): in place of FUSE, and how a missed call fails.
- [Eviction by comparison](eviction-by-comparison.md): transactions of any size, with a patch for what the WAL lacks.
- [What a clean stop saves](clean-stops.md): unlogged relations and exact sequences, and what a crash must void.
- [Unlogged rows in forks](unlogged-rows-in-forks.md): noticing the first change in a Postgres that logs none.
- [Unlogged indexes of 0.2](unlogged-indexes-of-0.2.md): a repair that costs other branches no read, and that a host of 0.2 cannot skip.
- [Lossless patches](lossless-patches.md): what an eviction may leave out, and the proof that each omission needs.
- [The write is the commit](write-is-the-commit.md): why not synchronous replication.
- [Cold reads](cold-reads.md): checking the host's copies of pages in bulk, and reading around misses.
- [Warm starts](warm-starts.md): half-started Postgres servers, and reading ahead what the last ones needed.
- [Crowded runs](crowded-runs.md): the slowest runs now arrive together, and neither thrift nor taking turns helped them.
- [Scans and table rewrites](bulk-work.md): short requests, and memory that need not be touched.
- [Bulk writes](bulk-writes.md): what a loading backend waited for, and why the log is not minimal.
- [Reading ahead of ingest](reading-ahead-of-ingest.md): what each MB of a long load costs, fetches that were made twice, and larger syncs.
- [Cold scans](cold-scans.md): where 50 µs a page go, hints, and confirming pages without reading them.
- [A page cache that is read without asking](page-cache.md): ranges of LSNs, one list of changes, and fills.
- [State at every position](state-at-every-position.md): starting anywhere without recovery.
- [The writer as the oracle](writer-as-oracle.md): sequences and BRIN maps that the WAL leaves out, and why no test saw it.
- [The scratch's rule](scratch-rule.md): when a written page may be forgotten.
- [Free-space maps](free-space.md): estimated from a log that does not mention them.
- [Statistics](statistics.md): keeping autovacuum's counts while a branch sleeps.
- [Import](import.md): opening someone else's data directory safely.
- [Comparing a copy](comparing-a-copy.md): finding where a copy over SQL differs from its source.
- [Importing a running server](import-of-a-running-server.md) with no local copy.

## The control plane

- [Two catalogs](embedded-or-etcd.md): an embedded one and etcd, behind one interface.
- [Ordering in the catalog](ordering-in-the-catalog.md): forks, leases and deletions without locks.
- [A commit to the catalog](catalog-commit.md): one flush, against a quick restart.
- [Two milliseconds for a fork](fork-speed.md): a flush, and a tenth of a millisecond too many.
- [A second opinion](a-second-opinion.md): one member of etcd that has lost a row, and who must confirm it.
- [Round trips before the first statement](round-trips.md): guessed rows, spare connections, and a start at the fork.
- [An old catalog](an-old-catalog.md): noticing a restored backup before it does harm.
- [Distrusting a restored catalog](distrusting-a-restored-catalog.md): gates in place of lists of exceptions.
- [Half-broken machines](half-broken-machines.md): judging a node by its work, and who is at fault for a link.
- [Connections that say nothing](strangers.md): a limit on strangers that was itself the attack.
- [One limiter](fair-shares.md): sessions, connections and requests, and why a quarter each was too much.
- [Protection, undeleting and the audit log](undelete.md): the ways in which a leaked token could still have destroyed `main`.
- [The branch in the user name](branch-in-the-user-name.md): one port for every branch and any client.
- [Sharing requests to etcd](sharing-requests-to-etcd.md), and why a run still makes too many.
- [Outside services](outside-services.md): S3's SlowDown, a full etcd, and traffic between zones.

## Checks and reviews

- [Checking the promises](promise-check.md): what ran under faults, and the wrong answers that it found.
- [A differential fuzzer](differential-fuzzer.md): what stands beside a fork of the past, and the faults that no answer shows.
- [An S3 server for tests](test-s3.md): one that flushes, and lets one of racing puts win.
- [Checking the log](checking-the-log.md): simulation, a model, and the bugs that they must catch.
- [A seed fixes a history of the layers' model](replayable-model.md): what the machine decided, and how the model came to catch a cleanup's bug.
- [A review of the log](review-of-the-log.md): what one part took on trust from another.
- [A review of the speed work](review-of-speed.md): three defects, none of them a wrong answer.
- [Limits between tenants](limits-between-tenants.md): disks and memory that one tenant could take from all.
- [One node's word](one-node-s-word.md): refusals that were taken as final, and why no test met one.
- [Small faults of 0.1](small-faults.md): ports, a planted bug in a release build, and what our tests had in common.
- [A review of history](review-of-history.md): two ways to lose a branch, and several leaks.
- [Work that is in the history and not in the tree](unreleased-work.md): what it holds, and what it measured.

## The patches

| Patch | Applies to |
|---|---|
| [acceptor-commit-path](acceptor-commit-path.patch) | `68bce2c` |
| [bulk-work](bulk-work.patch) | `572794a` |
| [bulk-writes-uncached-journal](bulk-writes-uncached-journal.patch) | `84d52a7` |
| [cold-reads-push-at-start](cold-reads-push-at-start.patch) | `41b6d1c` |
| [cold-scans](cold-scans.patch) | `d7dffbb` |
| [commit-throughput-sync-in-place](commit-throughput-sync-in-place.patch) | `fe7b654` |
| [commits-beside-runs-time-slices](commits-beside-runs-time-slices.patch) | `43819ec` |
| [crowded-runs-switches](crowded-runs-switches.patch) | `be7bf4e` |
| [crowded-runs-thrift](crowded-runs-thrift.patch) | `a6d0b40` |
| [crowded-runs-turns](crowded-runs-turns.patch) | `9566d17` |
| [hard-cases-of-history-pacing](hard-cases-of-history-pacing.patch) | `b30a35d` |
| [head-best-of-quorum](head-best-of-quorum.patch) | `c09eeb0` |
| [ingest-speed](ingest-speed.patch) | `9d3925c` |
| [layer-format-zstd](layer-format-zstd.patch) | `023d79c` |
| [scratch-rule-wait-for-room](scratch-rule-wait-for-room.patch) | `1f3d6f3` |
| [state-at-every-position-no-futures](state-at-every-position-no-futures.patch) | `7661d11` |
| [the-rest-of-a-run-foreign-keys](the-rest-of-a-run-foreign-keys.patch) | `688af021` |
