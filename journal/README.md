# The journal

One entry for each decision that shaped Silt: the problem, the options with their numbers, and the
wrong guesses. An entry says what was true when it was written; the
[architecture](../docs/architecture.md) and the [internals](../docs/internals) say what is true now.
The [glossary](../docs/glossary.md) explains the project's own words.

A `.patch` beside an entry is an option that lost, as it was measured. Most no longer apply to the
newest code: [the list below](#the-patches) names the commit for each.

## The goal, and the whole system

- [The main job](main-job-and-target.md): why one number, the p99 of a pull-request run's excess.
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
- [Trimming](trimming.md): the log waits for object storage, and never for a laggard.
- [Disks that come back](disks-that-come-back.md): how 0.1 lost commits, why no check saw it, and rescuing a branch.
- [Commit throughput](commit-throughput.md): fewer wake-ups on the way of a query, and still a miss.
- [Commits beside runs](commits-beside-runs.md): a primary's p99 waits for processors; who gets them first, and bursts.
- [Our own transport](own-transport.md): a small framing, chosen by counting thread hand-offs.

## Pages and history

- [Replay in Rust](replay-in-rust.md): no Postgres process on a page server.
- [Runs, blocks and compression](layer-format.md): the format of layers.
- [Cold tenants](cold-tenants.md): few, large, parallel requests to object storage, and a cache that outlives a restart.
- [Short chains](short-chains.md): images are made at ingest, so a read replays little.
- [Ingest against crash recovery](ingest-speed.md): the same bytes on both sides, and a second thread.
- [Exact cleanup](exact-cleanup.md): dropping single versions, and knowing when not to.
- [The end of the history window](history-horizon.md): from "seven days" to a position.
- [What a time means](what-a-time-means.md): the last commit, restores, and why five wrong answers were missed.
- [Any page server reads](any-server-reads.md): failover without a controller, and one owner for writes.
- [Reusing a generation](reusing-a-generation.md): reopening a timeline without deposing its siblings.
- [Leaving a page server](leaving-a-page-server.md): telling a frozen one from one that is ingesting.

## Postgres

- [Stock Postgres on FUSE](stock-postgres-on-fuse.md): the seam is the file system, not a patch.
- [A sandbox for a tenant with a shell](sandbox.md): seccomp for the network, no `/proc`, and what a start costs.
- [A preloaded library](preloaded-library.md): in place of FUSE, and how a missed call fails.
- [Eviction by comparison](eviction-by-comparison.md): transactions of any size, with a patch for what the WAL lacks.
- [The write is the commit](write-is-the-commit.md): why not synchronous replication.
- [Cold reads](cold-reads.md): checking the host's copies of pages in bulk, and reading around misses.
- [Warm starts](warm-starts.md): half-started Postgres servers, and reading ahead what the last ones needed.
- [Crowded runs](crowded-runs.md): the slowest runs now arrive together, and neither thrift nor taking turns helped them.
- [Scans and table rewrites](bulk-work.md): short requests, and memory that need not be touched.
- [Bulk writes](bulk-writes.md): what a loading backend waited for, and why the log is not minimal.
- [Cold scans](cold-scans.md): where 50 µs a page go, hints, and confirming pages without reading them.
- [A page cache that is read without asking](page-cache.md): ranges of LSNs, one list of changes, and fills.
- [State at every position](state-at-every-position.md): starting anywhere without recovery.
- [The writer as the oracle](writer-as-oracle.md): sequences and BRIN maps that the WAL leaves out, and why no test saw it.
- [The scratch's rule](scratch-rule.md): when a written page may be forgotten.
- [Free-space maps](free-space.md): estimated from a log that does not mention them.
- [Statistics](statistics.md): keeping autovacuum's counts while a branch sleeps.
- [Import](import.md): opening someone else's data directory safely.

## The control plane

- [Two catalogs](embedded-or-etcd.md): an embedded one and etcd, behind one interface.
- [Ordering in the catalog](ordering-in-the-catalog.md): forks, leases and deletions without locks.
- [A commit to the catalog](catalog-commit.md): one flush, against a quick restart.
- [Two milliseconds for a fork](fork-speed.md): a flush, and a tenth of a millisecond too many.
- [A second opinion](a-second-opinion.md): one member of etcd that has lost a row, and who must confirm it.
- [Round trips before the first statement](round-trips.md): guessed rows, spare connections, and a start at the fork.
- [An old catalog](an-old-catalog.md): noticing a restored backup before it does harm.
- [Half-broken machines](half-broken-machines.md): judging a node by its work, and who is at fault for a link.
- [Connections that say nothing](strangers.md): a limit on strangers that was itself the attack.
- [One limiter](fair-shares.md): sessions, connections and requests, and why a quarter each was too much.
- [Protection, undeleting and the audit log](undelete.md): the ways in which a leaked token could still have destroyed `main`.
- [The branch in the user name](branch-in-the-user-name.md): one port for every branch and any client.

## Checks and reviews

- [Checking the promises](promise-check.md): what ran under faults, and the wrong answers that it found.
- [A differential fuzzer](differential-fuzzer.md): what stands beside a fork of the past, and the faults that no answer shows.
- [An S3 server for tests](test-s3.md): one that flushes, and lets one of racing puts win.
- [Checking the log](checking-the-log.md): simulation, a model, and the bugs that they must catch.
- [A review of the log](review-of-the-log.md): what one part took on trust from another.
- [A review of the speed work](review-of-speed.md): three defects, none of them a wrong answer.
- [Limits between tenants](limits-between-tenants.md): disks and memory that one tenant could take from all.
- [One node's word](one-node-s-word.md): refusals that were taken as final, and why no test met one.
- [Small faults of 0.1](small-faults.md): ports, a planted bug in a release build, and what our tests had in common.
- [A review of history](review-of-history.md): two ways to lose a branch, and several leaks.
- [Work that is in the history and not in the tree](unreleased-work.md): what it holds, and what it measured.

## Bugs

One file for each: how it showed, its cause, the fix and what that cost, and the test.

### Lost data

- [Uploads into an empty mount point were confirmed](bug-unmounted-object-store.md)
- [A starting controller marked an empty mount point as the cluster's](bug-empty-store-adopted.md)
- [Acceptors trimmed on an object that was only listed](bug-listing-taken-for-proof.md)
- [An import of a crashed standby lacked its latest commits](bug-import-of-a-standby.md)
- [An import of a tar backup left out its tablespaces](bug-import-without-tablespaces.md)
- [A running server's directory was imported, torn](bug-import-of-a-running-directory.md)
- [An old copy of a disk voted without catching up](bug-old-disk-voted.md)
- [A machine that was resumed with its memory lost commits](bug-resumed-with-its-memory.md) (in part open)
- [A resumed acceptor did not ask those who knew better](bug-resumed-asked-no-witness.md)
- [New records hid a restore from the witnesses](bug-new-records-hide-a-restore.md)
- [A witness that answered late was outrun](bug-late-witness-is-outrun.md) (in part open)
- [The marks of a former disk left no room for those of the new one](bug-former-disk-crowds-out-marks.md)
- [A frozen container, or a new time namespace, passed for a resumed machine](bug-frozen-passes-for-resumed.md)
- [An acceptor whose replies are steadily slow passes for resumed](bug-slow-replies-pass-for-resumed.md) (open)
- [A large `FILE_COPY` left a branch that never started again](bug-file-copy-never-ingested.md)
- [An orderly stop of a host lost asynchronous commits](bug-host-stop-crashed-postgres.md)
- [A forgotten prepared transaction ended its branch](bug-subtrans-outgrew-the-sandbox.md)
- [With 80 MiB of prepared state a branch never started](bug-prepared-state-fitted-no-message.md)
- [After an old catalog was accepted, a written fork opened empty](bug-old-catalog-empties-a-fork.md)
- [A writer could start on first members that were not durable](bug-first-members-were-not-durable.md)
- [An old catalog gave a generation to other acceptors](bug-old-catalog-reuses-generations.md)
- [An old copy of the catalog could pass for current](bug-old-catalog-passes-for-current.md)
- [After one restore, another backup could pass for current](bug-lost-catalog-outcounts-its-successor.md)
- [Accepting an old catalog twice lowered its edition, or repeated a generation](bug-old-catalog-accepted-twice.md)
- [No controller could start while object storage was full](bug-full-store-kept-a-controller-out.md)
- [A sweep could delete the objects of a live timeline](bug-sweep-from-another-catalog.md)
- [A read could show a change that an old catalog then undid unnoticed](bug-read-shows-an-unconfirmed-change.md)
- [So could a URL, a position or an export](bug-url-shows-an-unconfirmed-change.md)
- [A tenant whose undelete was unconfirmed took commits](bug-unconfirmed-undelete-takes-commits.md)
- [Reads were refused although all that they showed was confirmed](bug-reads-wait-for-nothing.md)
- [A running controller took a backup of a lost catalog for its own](bug-sibling-catalog-under-a-running-controller.md)
- [A controller that slept through a restore left the two catalogs alike](bug-controller-sleeps-through-a-restore.md)
- [A put that lands after a purge can stay](bug-late-put-leaks.md) (open)
- [One lost request to object storage held up every change](bug-lost-request-holds-up-changes.md)
- [A copy that passed for current could end a move both ways](bug-move-ends-both-ways.md)
- [The embedded catalog could start on pages that its disk lacked](bug-catalog-opened-from-the-cache.md)
- [One wrong clock on a controller destroyed data](bug-controller-clock-destroys-data.md)
- [A slow clock on a compute host shortened history](bug-slow-host-shortens-history.md)
- [A branch's first acceptors were empty mount points](bug-first-write-on-stand-ins.md)
- [A fork's WAL moved onto a second empty mount point](bug-fork-moved-onto-stand-ins.md)
- [An upload deleted the objects of a fork that an old catalog lacked](bug-forgotten-fork-was-swept.md)
- [An old catalog's deadlines destroyed branches](bug-old-deadlines-ran-again.md)
- [Stand-ins that take over in turn hold the only WAL](bug-stand-ins-in-turn.md) (open where mounts do not show it)
- [A node that kept restarting was never down](bug-restarting-node-was-never-down.md)
- [A failed export could delete another's files](bug-export-emptied-anothers-directory.md)
- [Empty mount points stayed accepted after a hasty rescue](bug-stand-in-stays-accepted.md)
- [The check of the promises could blame Silt for damage that stock Postgres reports](bug-check-could-meet-a-pruned-chunk.md)
- [A timeline that only an old catalog remembered stopped all new forks](bug-forgotten-branch-stops-forks.md) (open if the backup can reach it)
- [A deposed writer was confirmed beside an old disk](bug-old-disk-confirms-a-deposed-writer.md)
- [Two blank old disks made a head miss every commit](bug-blank-old-disks-shorten-a-head.md)
- [An old disk and a laggard passed for a deletion](bug-old-disk-passes-for-a-deletion.md)
- [An old catalog opened a purged fork empty](bug-former-member-outlives-a-deletion.md)
- [A put that went to another S3 server was confirmed](bug-put-goes-astray.md) (partly open)
- [A rescue left the old writer committing](bug-rescue-fences-nobody.md)
- [A rescue dropped the WAL of a survivor that stalled](bug-rescue-ignores-a-stall.md)
- [A rescue dropped the survivor's last commits](bug-rescue-drops-the-tail.md)
- [A rescue took a deposed writer's tail for the true one, and the reverse](bug-rescue-misjudges-a-tail.md) (open for WAL of earlier releases)
- [A repeated rescue told of a loss that had not happened](bug-repeated-rescue-omits-the-tail.md)
- [A rescue that kept a tail refused times before it](bug-rescue-refuses-kept-times.md)
- [A rescue dropped a tail that it could not join](bug-rescue-cannot-join-a-tail.md)
- [A rescue never fenced the members that it could not reach](bug-rescue-forgets-silent-members.md)
- ["Nothing to rescue" for a branch that could not start](bug-nothing-to-rescue.md)
- [A page server dropped the last copy to free memory](bug-relief-drops-the-last-copy.md)
- [A deposed or full page server dropped the last copy](bug-deposed-owner-drops-the-last-copy.md)
- [A reader gave its copy up for a deposed owner's manifest](bug-reader-adopts-a-deposed-owner.md)
- [A rescue missed a deposed owner's uploads](bug-rescue-misses-unconfirmed-uploads.md)
- [A useless manifest hid a sound one from a rescue](bug-useless-manifest-hides-a-sound-one.md)
- [A sweep took a damaged manifest for no hold](bug-sweep-trusts-a-damaged-manifest.md)
- [A rescue gave up a sound manifest for a damaged local copy](bug-rescue-blames-a-sound-manifest.md)
- [A rescue waited for WAL that an ancestor had lost](bug-rescue-waits-for-a-lost-ancestor.md)
- [A rescue asked only three page servers](bug-rescue-asks-only-the-route.md)
- [A rescue gave up a page server that stalled](bug-rescue-gives-up-a-stalled-server.md)
- [A cleanup waits for acceptors that a rescue has written off](bug-cleanup-waits-for-lost-acceptors.md)
- [Evicting a tenant dropped the last copy](bug-eviction-drops-the-last-copy.md)
- [Ingesting a merged run again took quadratic time](bug-carry-over-took-quadratic-time.md)
- [A reload could skip records that were discarded meanwhile](bug-reload-skips-a-gap.md)
- [A fork's batch kept the memory that its ancestor needed](bug-batch-keeps-its-ancestor-s-memory.md)
- [Last copies kept a full page server busy](bug-last-copies-starve-the-search.md)
- [A rescue could join a deposed writer's tail at a record that is no commit](bug-tail-joins-at-any-record.md)
- [A rescue left forks in the survivor's tail unreadable](bug-rescue-strands-forks-in-the-tail.md) (in part open)
- [A rescue cannot check some tails after an upgrade](bug-rescue-cannot-check-a-tail.md) (in part open)
- [The runbook's restore of etcd split it in three](bug-etcd-restore-splits-the-catalog.md)
- [A rescue ignored former members](bug-rescue-ignores-former-members.md)
- [A page server dropped the last copy on becoming the owner](bug-new-owner-drops-the-last-copy.md)
- [A branch with over 21,000 databases did not start](bug-too-many-databases.md) (in part open)
- [An imported prepared transaction had more locks than a compute holds](bug-imported-locks-did-not-fit.md)
- [A large `PREPARE` or logical message ended every session](bug-large-prepare-ended-the-compute.md)
- [What a transaction's end drops could end every session](bug-long-list-of-drops.md)
- [An error late in `PREPARE TRANSACTION` ended every later compute](bug-error-after-a-prepare-record.md)
- [A commit after a failed `PREPARE`, in data of earlier releases](bug-commit-after-a-failed-prepare.md) (open)
- [Using thousands of databases failed connections](bug-relation-caches-filled-the-directory.md)
- [A reset that skipped the seal left the old writer committing](bug-reset-without-a-seal.md)
- [The repeat of a purge destroyed the name's next tenant](bug-repeated-purge.md)
- [A delayed delete destroyed the name's next branch](bug-late-delete.md)
- [A longer undelete window purged a branch early](bug-longer-undelete-window.md)

### Wrong answers

- [Postgres ran the library from a disk, unchecked](bug-library-on-disk.md)
- [Sandboxes shared an offset in the preloaded library](bug-shared-offset.md)
- [A fork of a live head was refused as not kept](bug-live-head-not-kept.md)
- [A late list of changes left an erased page in the host's cache](bug-late-list-of-changes.md)
- [`silt diff` called different schemas the same](bug-diff-missed-differences.md)
- [An upgrade made a page of a fork's BRIN index unreadable](bug-upgrade-and-copied-brin-map.md)
- [The repair of BRIN indexes spared a stale one, and locked tenants out](bug-brin-repair-gaps.md)
- [A late page from a dropped LSN stayed in the host's cache](bug-late-page-from-a-dropped-lsn.md)
- [A time showed commits that a wrong clock had dated before it](bug-time-came-twice.md)
- [A clock that is wrong by under 0.25 s makes a time wrong by as much](bug-small-clock-error.md) (open)
- [A slow controller made a time show old data](bug-era-ended-early.md)
- [Times that 0.1's restores left behind were served](bug-old-restores-forgotten.md)
- [A host's wrong clock was forgotten with its writer's lease](bug-doubt-lost-with-a-lease.md)
- [A time was answered while its host's clock could not be read](bug-unread-clock.md)
- [A host that died before its clock was read left no doubt](bug-clock-of-a-dead-host.md)
- [A fast controller made a reset forget a keeper's times](bug-keeper-dated-late.md)
- [A controller that was slow to start cast doubt on right clocks](bug-slow-start-casts-doubt.md)
- [A purge and an undelete both succeeded, and the data lived](bug-purge-races-undelete.md)
- [A deposed compute went on answering a running request](bug-running-query-outlived-the-lease.md)

### Security

- [A rotation that was cut short left the old sessions running](bug-abandoned-rotation.md)
- [A read-only compute that no controller reaches outlives a rotation](bug-reader-outlives-a-rotation.md) (open)
- [A controller whose clock was behind accepted an expired token](bug-slow-controller-accepts-expired-token.md) (open in part)
- [Many tenants together can fill a controller's places](bug-many-tenants-fill-a-controller.md) (open)
- [One damaged member of etcd revived a revoked token](bug-damaged-member-revives-a-token.md)
- [Processes that keep forking outran the end of their sandbox](bug-processes-outrun-the-kill.md)
- [A fork could fill its host's memory for good](bug-fork-pinned-index-memory.md)
- [A fork could read what its parent wrote later](bug-fork-read-later-writes.md)
- [Open: a fork's misses show which pages its parent changed later](bug-misses-show-later-changes.md)
- [Forks that left a large WAL record unfinished froze other branches' commits](bug-unfinished-records-hold-turns.md)
- [Ordinary URLs kept other tenants from starting on a host](bug-tenants-keep-others-from-starting.md)
- [A `main` that had the memory kept others from starting](bug-main-keeps-others-from-starting.md)
- [A `main` was displaced needlessly, or for memory that others held](bug-main-displaced-needlessly.md)
- [The kernel ranked a protected branch with the forks](bug-kernel-ranked-protected-as-fork.md)
- [Two large `main`s displace each other in turn](bug-two-mains-displace-each-other.md) (open)
- [A compute could make its host keep megabytes of text](bug-unbounded-reason.md)
- [A source could take the operator's files into its tenant](bug-import-read-the-operators-files.md)
- [An import left ways to a superuser](bug-import-left-ways-to-a-superuser.md)
- [An import still believed parts of its source](bug-import-believed-its-tools.md)
- [A source could still reach the operator's files](bug-import-followed-the-wal-link.md)
- [A prepared transaction kept a source's passwords](bug-import-kept-passwords-in-dead-rows.md)
- [A source's code could change files' modes and write System V memory](bug-import-changed-modes-of-files.md)
- [A source's prepared transaction hid a way to a superuser](bug-prepared-write-to-a-catalog.md)
- [An import took files that its Postgres had not read](bug-import-took-what-postgres-ignores.md)
- [An import dropped an index's stray segment, and refused one of an unfinished index](bug-import-misjudged-stray-segments.md)
- [A hostile source can use up the importing machine](bug-import-has-no-resource-limits.md)
- [A database that was reindexed concurrently was refused](bug-concurrent-reindex-was-refused.md)
- [Sanitizing passed over sessions and new forks](bug-sanitizing-missed-sessions-and-forks.md)
- [A sanitized tenant's past had its ways to a superuser](bug-sanitized-past.md)
- [A fork's database kept sanitizing out](bug-database-kept-sanitizing-out.md)
- [A read-only URL from within a repair entered closed databases](bug-closed-database-within-a-repair.md)
- [Sanitizing closed the past of a sound tenant](bug-sanitizing-closed-a-sound-past.md)
- [A later sanitizing left part of the past open](bug-later-sanitizing-left-a-past-open.md)
- [A deletion opened a branch that sanitizing should close](bug-deletion-opened-a-closed-branch.md)
- [An interrupted sanitizing left a past open](bug-interrupted-sanitizing-leaves-a-past-open.md)
- [A superuser can hide its way from sanitizing](bug-superuser-hides-a-way.md) (open)
- [A branch that was deleted during sanitizing came back open](bug-deleted-during-sanitizing.md)
- [A role's password closed a sound past](bug-password-closed-a-sound-past.md)
- [Without Landlock, an import ran a source's code among its user's files](bug-import-without-landlock.md)
- [A forged source](bug-forged-sources-and-the-past.md) (open)
- [Any tenant could write its roles through a view](bug-roles-written-through-a-view.md)
- [`silt diff` connected wherever a fork told it to](bug-diff-followed-a-name.md)
- [Clients that stopped reading kept their places in the gateway](bug-unread-sessions-kept-places.md)
- [Copies of a database evaded the storage limit](bug-copies-evaded-the-storage-limit.md)
- [Forks kept `main` from waking](bug-forks-held-all-ingest-turns.md)
- [A fork could make its host list billions of files](bug-endless-listing.md)
- [Queued listings each waited a whole read timeout](bug-queued-reads-waited-many-timeouts.md)
- [Forged WAL made a start load without limit](bug-start-loads-without-limit.md)

### Crashes, hangs and other broken promises

- [A clock that was ahead had a branch's own times refused as not kept](bug-fast-clock-refuses-times.md)
- [A reset refused inherited times as not kept, if a slow controller had made the branch](bug-slow-controller-dates-a-fork.md)
- [A host that was frozen with its clocks misdated its next commit](bug-frozen-host-misdates-a-commit.md)
- [A host that was frozen with its clocks kept its lease](bug-frozen-host-keeps-its-lease.md)
- [Heartbeats piled up for a slow acceptor](bug-heartbeats-pile-up.md)
- [Announcements of the saved position piled up for a slow acceptor](bug-announcements-pile-up.md)
- [A page that changed while it was written ended the compute](bug-page-changed-during-write.md)
- [Many truncations stalled ingest](bug-truncations-stall-ingest.md)
- [Overlapping erasures took quadratic memory](bug-overlapping-erasures.md)
- [Deleting and undeleting passed the limit on ancestors](bug-undeletes-pass-the-limit-on-depth.md)
- [An undelete voided a branch's read-only URLs](bug-undelete-voids-read-only-urls.md)
- [A writer that slept through a purge could revive its timeline](bug-sleeping-writer-revives-a-timeline.md)
- [A compute over twelve hours old needed a controller to use its third acceptor](bug-old-credentials-need-a-controller.md)
- [A source with large WAL segments could not be imported](bug-import-of-large-wal-segments.md)
- [A stray file of multixact members made an import claim four billion](bug-import-of-members-ahead.md)
- [A session could take over another's cancel key](bug-colliding-cancel-keys.md)
- [A gateway waited for ever for a silent backend](bug-greeting-without-a-timeout.md)
- [A killed `silt run` left its fork](bug-killed-run-left-its-fork.md)
- [An interrupted `silt up` left nodes running](bug-interrupted-up-left-nodes.md)
- [Some drivers cannot read a URL with two gateways](bug-two-gateways-and-one-host-drivers.md) (in part open)
- [A page server's cache filled its own disk for good](bug-disk-cache-filled-the-disk.md)
- [Writes stopped while no controller answered](bug-merges-waited-for-the-catalog.md)
- [A spill disk that is smaller than one flush stops ingest](bug-spill-disk-below-one-flush.md)
- [A page server with an empty disk needed a controller](bug-empty-page-server-needed-a-controller.md)
- [A page server read the acceptors' addresses only once](bug-addresses-read-once.md)
- [Settings for the log stopped every start](bug-readiness-read-from-the-log.md)
- [A full queue of notifications ended the compute](bug-notifications-filled-the-sandbox.md)
- [`COMMIT PREPARED` failed a checkpoint](bug-prepare-record-forgotten-early.md)
- [Ended prepared transactions slowed every start](bug-ended-prepared-transactions-slowed-starts.md)
- [A session kept its locks for 15 minutes after its gateway's machine vanished](bug-session-outlives-its-gateway.md)
- [Losing a zone left some tenants with no page server to ask](bug-route-in-one-zone.md)
- [Root without capabilities could not export](bug-export-by-root-without-capabilities.md)
- [A branch that a lost catalog had deleted could not be deleted again](bug-tombstone-is-a-fence.md)
- [A truncation of transaction status filled the host's cache with zeros](bug-truncated-status-fills-the-cache.md)
- [A relation of absent pages filled the host's cache with zeros](bug-hollow-relation-fills-the-cache.md)
- [A loop over two tables pinned the scratch](bug-command-ids-pin-the-scratch.md)
- [A commit after millions of changes to catalogs discarded the compute](bug-long-commit-record.md)
- [One damaged layer stopped a branch's garbage collection for good](bug-damage-stopped-garbage-collection.md)
- [A page server that had claimed nothing needed a controller to go on](bug-ingest-waited-for-a-claim.md)
- [Overflow stopped light writers when puts failed, and left its objects behind](bug-overflow-without-puts.md)
- [Overflow that was left after a purge stayed for good](bug-overflow-after-a-purge.md)
- [One bad file stopped the sweep of overflow, or hid every acceptor's address](bug-one-bad-file-failed-a-whole-search.md)
- [Forks could still hold up `main`, with copies or with reads that hang](bug-turns-held-by-copies-and-hung-reads.md)
- [A copy whose reads hung kept its turn for drafts](bug-hung-draft-kept-its-turn.md)
- [A half-working controller killed healthy computes](bug-half-working-controller.md) (open for a host that only gateways reach)
- [A controller that had just started knew no hosts](bug-controller-served-before-its-roster.md)
- [A compute that wrote fast lowered its own budget](bug-disk-budget-from-a-stale-sum.md)
- [A full scratch locked everybody out](bug-no-room-for-dirty-buffers.md)
- [A wait for storage ignored cancels](bug-wait-for-storage-ignored-cancel.md)
- [Abandoned reads had no limit](bug-abandoned-reads-had-no-limit.md)
- [A cancel failed a commit that had taken effect](bug-cancel-after-a-commit.md)
- [A cancelled `CREATE DATABASE` left a page busy for ever](bug-cancel-left-a-buffer-busy.md)
- [Votes used up a full acceptor's last room](bug-votes-fill-a-full-disk.md)
- [A full acceptor stayed suspect after its machine restarted](bug-full-acceptor-stays-suspect.md)
- [An acceptor that was away for a day revived deleted logs](bug-laggard-revives-deleted-logs.md)
- [A removed acceptor was awaited for ever](bug-removed-peer-is-awaited.md)
- [Acceptors full of different tails could not repair each other](bug-full-of-different-tails.md)
- [An acceptor whose journal thread was stuck counted as healthy](bug-stuck-journal-is-healthy.md)
- [A reboot beside a lost disk stops commits until an operator vouches](bug-reboot-beside-a-lost-disk.md) (open)

### Faults of the checks

- [The model of the layers called a missing layer an orphan](bug-model-calls-a-missing-layer-an-orphan.md)
- [The check of the promises said "all kept" while Postgres was crashing](bug-check-overlooked-crashes.md)
- [The check of the promises steered round known bugs](bug-check-steered-round-bugs.md)
- [The check's final examination nearly ran out of time](bug-examination-near-its-limit.md)
- [The check of the promises found no time answered, and is left as it was](bug-check-demanded-an-ambiguous-time.md)
- [The fuzzer took two internal errors for agreement](bug-fuzzer-agreed-on-failures.md)
- [The fuzzer blamed Silt for a page that exiting sessions wrote](bug-fuzzer-read-sizes-before-exits.md)
- [The fuzzer stopped at an internal error of Postgres's own](bug-fuzzer-met-an-internal-error-of-postgres.md)
- [Tests that passed without running, or could not fail](bug-tests-that-could-not-fail.md)
- [Four tests failed now and then by faults of their own](bug-tests-that-raced.md)
- [The model on cramped disks waited for uploads that nobody made](bug-cramped-model-lacked-housekeeping.md)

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
