# Bugs

One file for each: how it showed, its cause, the fix and what that cost, and the test. The list below sorts those
of the correctness review by their harm. A new file needs no line here.

## Lost data

- [Uploads into an empty mount point were confirmed](unmounted-object-store.md)
- [A starting controller marked an empty mount point as the cluster's](empty-store-adopted.md)
- [Acceptors trimmed on an object that was only listed](listing-taken-for-proof.md)
- [An import of a crashed standby lacked its latest commits](import-of-a-standby.md)
- [An import of a tar backup left out its tablespaces](import-without-tablespaces.md)
- [A running server's directory was imported, torn](import-of-a-running-directory.md)
- [An old copy of a disk voted without catching up](old-disk-voted.md)
- [A machine that was resumed with its memory lost commits](resumed-with-its-memory.md) (in part open)
- [A resumed acceptor did not ask those who knew better](resumed-asked-no-witness.md)
- [New records hid a restore from the witnesses](new-records-hide-a-restore.md)
- [A witness that answered late was outrun](late-witness-is-outrun.md) (in part open)
- [The marks of a former disk left no room for those of the new one](former-disk-crowds-out-marks.md)
- [A frozen container, or a new time namespace, passed for a resumed machine](frozen-passes-for-resumed.md)
- [An acceptor whose replies are steadily slow passes for resumed](slow-replies-pass-for-resumed.md) (open)
- [A large `FILE_COPY` left a branch that never started again](file-copy-never-ingested.md)
- [An orderly stop of a host lost asynchronous commits](host-stop-crashed-postgres.md)
- [A forgotten prepared transaction ended its branch](subtrans-outgrew-the-sandbox.md)
- [With 80 MiB of prepared state a branch never started](prepared-state-fitted-no-message.md)
- [After an old catalog was accepted, a written fork opened empty](old-catalog-empties-a-fork.md)
- [A writer could start on first members that were not durable](first-members-were-not-durable.md)
- [An old catalog gave a generation to other acceptors](old-catalog-reuses-generations.md)
- [An old copy of the catalog could pass for current](old-catalog-passes-for-current.md)
- [After one restore, another backup could pass for current](lost-catalog-outcounts-its-successor.md)
- [Accepting an old catalog twice lowered its edition, or repeated a generation](old-catalog-accepted-twice.md)
- [No controller could start while object storage was full](full-store-kept-a-controller-out.md)
- [A sweep could delete the objects of a live timeline](sweep-from-another-catalog.md)
- [A read could show a change that an old catalog then undid unnoticed](read-shows-an-unconfirmed-change.md)
- [So could a URL, a position or an export](url-shows-an-unconfirmed-change.md)
- [A tenant whose undelete was unconfirmed took commits](unconfirmed-undelete-takes-commits.md)
- [Reads were refused although all that they showed was confirmed](reads-wait-for-nothing.md)
- [A running controller took a backup of a lost catalog for its own](sibling-catalog-under-a-running-controller.md)
- [A controller that slept through a restore left the two catalogs alike](controller-sleeps-through-a-restore.md)
- [A put that lands after a purge can stay](late-put-leaks.md) (open)
- [One lost request to object storage held up every change](lost-request-holds-up-changes.md)
- [A copy that passed for current could end a move both ways](move-ends-both-ways.md)
- [The embedded catalog could start on pages that its disk lacked](catalog-opened-from-the-cache.md)
- [One wrong clock on a controller destroyed data](controller-clock-destroys-data.md)
- [A slow clock on a compute host shortened history](slow-host-shortens-history.md)
- [A branch's first acceptors were empty mount points](first-write-on-stand-ins.md)
- [A fork's WAL moved onto a second empty mount point](fork-moved-onto-stand-ins.md)
- [An upload deleted the objects of a fork that an old catalog lacked](forgotten-fork-was-swept.md)
- [An old catalog's deadlines destroyed branches](old-deadlines-ran-again.md)
- [Stand-ins that take over in turn hold the only WAL](stand-ins-in-turn.md) (open where mounts do not show it)
- [A node that kept restarting was never down](restarting-node-was-never-down.md)
- [A failed export could delete another's files](export-emptied-anothers-directory.md)
- [Empty mount points stayed accepted after a hasty rescue](stand-in-stays-accepted.md)
- [The check of the promises could blame Silt for damage that stock Postgres reports](check-could-meet-a-pruned-chunk.md)
- [A timeline that only an old catalog remembered stopped all new forks](forgotten-branch-stops-forks.md) (open if the backup can reach it)
- [A deposed writer was confirmed beside an old disk](old-disk-confirms-a-deposed-writer.md)
- [Two blank old disks made a head miss every commit](blank-old-disks-shorten-a-head.md)
- [An old disk and a laggard passed for a deletion](old-disk-passes-for-a-deletion.md)
- [An old catalog opened a purged fork empty](former-member-outlives-a-deletion.md)
- [A put that went to another S3 server was confirmed](put-goes-astray.md) (partly open)
- [A rescue left the old writer committing](rescue-fences-nobody.md)
- [A rescue dropped the WAL of a survivor that stalled](rescue-ignores-a-stall.md)
- [A rescue dropped the survivor's last commits](rescue-drops-the-tail.md)
- [A rescue took a deposed writer's tail for the true one, and the reverse](rescue-misjudges-a-tail.md) (open for WAL of earlier releases)
- [A repeated rescue told of a loss that had not happened](repeated-rescue-omits-the-tail.md)
- [A rescue that kept a tail refused times before it](rescue-refuses-kept-times.md)
- [A rescue dropped a tail that it could not join](rescue-cannot-join-a-tail.md)
- [A rescue never fenced the members that it could not reach](rescue-forgets-silent-members.md)
- ["Nothing to rescue" for a branch that could not start](nothing-to-rescue.md)
- [A page server dropped the last copy to free memory](relief-drops-the-last-copy.md)
- [A deposed or full page server dropped the last copy](deposed-owner-drops-the-last-copy.md)
- [A reader gave its copy up for a deposed owner's manifest](reader-adopts-a-deposed-owner.md)
- [A rescue missed a deposed owner's uploads](rescue-misses-unconfirmed-uploads.md)
- [A useless manifest hid a sound one from a rescue](useless-manifest-hides-a-sound-one.md)
- [A sweep took a damaged manifest for no hold](sweep-trusts-a-damaged-manifest.md)
- [A rescue gave up a sound manifest for a damaged local copy](rescue-blames-a-sound-manifest.md)
- [A rescue waited for WAL that an ancestor had lost](rescue-waits-for-a-lost-ancestor.md)
- [A rescue asked only three page servers](rescue-asks-only-the-route.md)
- [A rescue gave up a page server that stalled](rescue-gives-up-a-stalled-server.md)
- [A cleanup waits for acceptors that a rescue has written off](cleanup-waits-for-lost-acceptors.md)
- [Evicting a tenant dropped the last copy](eviction-drops-the-last-copy.md)
- [Ingesting a merged run again took quadratic time](carry-over-took-quadratic-time.md)
- [A reload could skip records that were discarded meanwhile](reload-skips-a-gap.md)
- [A fork's batch kept the memory that its ancestor needed](batch-keeps-its-ancestor-s-memory.md)
- [Last copies kept a full page server busy](last-copies-starve-the-search.md)
- [A rescue could join a deposed writer's tail at a record that is no commit](tail-joins-at-any-record.md)
- [A rescue left forks in the survivor's tail unreadable](rescue-strands-forks-in-the-tail.md) (in part open)
- [A rescue cannot check some tails after an upgrade](rescue-cannot-check-a-tail.md) (in part open)
- [The runbook's restore of etcd split it in three](etcd-restore-splits-the-catalog.md)
- [A rescue ignored former members](rescue-ignores-former-members.md)
- [A page server dropped the last copy on becoming the owner](new-owner-drops-the-last-copy.md)
- [A branch with over 21,000 databases did not start](too-many-databases.md) (in part open)
- [An imported prepared transaction had more locks than a compute holds](imported-locks-did-not-fit.md)
- [A large `PREPARE` or logical message ended every session](large-prepare-ended-the-compute.md)
- [What a transaction's end drops could end every session](long-list-of-drops.md)
- [An error late in `PREPARE TRANSACTION` ended every later compute](error-after-a-prepare-record.md)
- [A commit after a failed `PREPARE`, in data of earlier releases](commit-after-a-failed-prepare.md) (open)
- [Using thousands of databases failed connections](relation-caches-filled-the-directory.md)
- [A reset that skipped the seal left the old writer committing](reset-without-a-seal.md)
- [The repeat of a purge destroyed the name's next tenant](repeated-purge.md)
- [A delayed delete destroyed the name's next branch](late-delete.md)
- [A longer undelete window purged a branch early](longer-undelete-window.md)

## Wrong answers

- [A page server outlived a restore of the whole cluster](page-server-outlived-a-restore.md) (in part open)
- [Postgres ran the library from a disk, unchecked](library-on-disk.md)
- [Sandboxes shared an offset in the preloaded library](shared-offset.md)
- [A fork of a live head was refused as not kept](live-head-not-kept.md)
- [A late list of changes left an erased page in the host's cache](late-list-of-changes.md)
- [`silt diff` called different schemas the same](diff-missed-differences.md)
- [An upgrade made a page of a fork's BRIN index unreadable](upgrade-and-copied-brin-map.md)
- [The repair of BRIN indexes spared a stale one, and locked tenants out](brin-repair-gaps.md)
- [A late page from a dropped LSN stayed in the host's cache](late-page-from-a-dropped-lsn.md)
- [A time showed commits that a wrong clock had dated before it](time-came-twice.md)
- [A clock that is wrong by under 0.25 s makes a time wrong by as much](small-clock-error.md)
- [A slow controller made a time show old data](era-ended-early.md)
- [Times that 0.1's restores left behind were served](old-restores-forgotten.md)
- [A host's wrong clock was forgotten with its writer's lease](doubt-lost-with-a-lease.md)
- [A time was answered while its host's clock could not be read](unread-clock.md)
- [A host that died before its clock was read left no doubt](clock-of-a-dead-host.md)
- [A fast controller made a reset forget a keeper's times](keeper-dated-late.md)
- [A controller that was slow to start cast doubt on right clocks](slow-start-casts-doubt.md)
- [A purge and an undelete both succeeded, and the data lived](purge-races-undelete.md)
- [A deposed compute went on answering a running request](running-query-outlived-the-lease.md)

## Security

- [A rotation that was cut short left the old sessions running](abandoned-rotation.md)
- [A read-only compute that no controller reaches outlives a rotation](reader-outlives-a-rotation.md) (open in part)
- [A login that was made ahead opened a writer that was elected after a rotation](login-opened-a-writer-elected-after-a-rotation.md) (open in part)
- [A controller whose clock was behind accepted an expired token](slow-controller-accepts-expired-token.md) (open in part)
- [Many tenants together can fill a controller's places](many-tenants-fill-a-controller.md) (open)
- [One damaged member of etcd revived a revoked token](damaged-member-revives-a-token.md)
- [Processes that keep forking outran the end of their sandbox](processes-outrun-the-kill.md)
- [A fork could fill its host's memory for good](fork-pinned-index-memory.md)
- [A fork could read what its parent wrote later](fork-read-later-writes.md)
- [Open: a fork's misses show which pages its parent changed later](misses-show-later-changes.md)
- [Forks that left a large WAL record unfinished froze other branches' commits](unfinished-records-hold-turns.md)
- [Ordinary URLs kept other tenants from starting on a host](tenants-keep-others-from-starting.md)
- [A `main` that had the memory kept others from starting](main-keeps-others-from-starting.md)
- [A `main` was displaced needlessly, or for memory that others held](main-displaced-needlessly.md)
- [The kernel ranked a protected branch with the forks](kernel-ranked-protected-as-fork.md)
- [Two large `main`s displace each other in turn](two-mains-displace-each-other.md) (open)
- [A compute could make its host keep megabytes of text](unbounded-reason.md)
- [A source could take the operator's files into its tenant](import-read-the-operators-files.md)
- [An import left ways to a superuser](import-left-ways-to-a-superuser.md)
- [An import still believed parts of its source](import-believed-its-tools.md)
- [A source could still reach the operator's files](import-followed-the-wal-link.md)
- [A prepared transaction kept a source's passwords](import-kept-passwords-in-dead-rows.md)
- [A source's code could change files' modes and write System V memory](import-changed-modes-of-files.md)
- [A source's prepared transaction hid a way to a superuser](prepared-write-to-a-catalog.md)
- [An import took files that its Postgres had not read](import-took-what-postgres-ignores.md)
- [An import dropped an index's stray segment, and refused one of an unfinished index](import-misjudged-stray-segments.md)
- [A hostile source can use up the importing machine](import-has-no-resource-limits.md)
- [A database that was reindexed concurrently was refused](concurrent-reindex-was-refused.md)
- [Sanitizing passed over sessions and new forks](sanitizing-missed-sessions-and-forks.md)
- [A sanitized tenant's past had its ways to a superuser](sanitized-past.md)
- [A fork's database kept sanitizing out](database-kept-sanitizing-out.md)
- [A read-only URL from within a repair entered closed databases](closed-database-within-a-repair.md)
- [Sanitizing closed the past of a sound tenant](sanitizing-closed-a-sound-past.md)
- [A later sanitizing left part of the past open](later-sanitizing-left-a-past-open.md)
- [A deletion opened a branch that sanitizing should close](deletion-opened-a-closed-branch.md)
- [An interrupted sanitizing left a past open](interrupted-sanitizing-leaves-a-past-open.md)
- [A superuser can hide its way from sanitizing](superuser-hides-a-way.md) (open)
- [A branch that was deleted during sanitizing came back open](deleted-during-sanitizing.md)
- [A role's password closed a sound past](password-closed-a-sound-past.md)
- [Without Landlock, an import ran a source's code among its user's files](import-without-landlock.md)
- [A forged source](forged-sources-and-the-past.md) (open)
- [Any tenant could write its roles through a view](roles-written-through-a-view.md)
- [`silt diff` connected wherever a fork told it to](diff-followed-a-name.md)
- [Clients that stopped reading kept their places in the gateway](unread-sessions-kept-places.md)
- [Copies of a database evaded the storage limit](copies-evaded-the-storage-limit.md)
- [Forks stopped `main` at the storage limit](forks-used-up-the-storage-of-main.md)
- [A purge left the past of a branch that had been restored](purge-left-a-restored-past.md)
- [Drains waited for layers that were gone](drain-waited-for-deleted-layers.md)
- [Forks kept `main` from waking](forks-held-all-ingest-turns.md)
- [A fork could make its host list billions of files](endless-listing.md)
- [Queued listings each waited a whole read timeout](queued-reads-waited-many-timeouts.md)
- [Forged WAL made a start load without limit](start-loads-without-limit.md)

## Crashes, hangs and other broken promises

- [Reads replayed more records than the promised bound](reads-replayed-more-than-the-bound.md) (partly open)
- [A written fork could not start again without object storage](written-fork-waited-for-s3.md)
- [A full scratch failed one more statement after page servers had returned](full-scratch-after-page-servers-return.md) (open)
- [Temporary data that fitted a host's disk failed beside a primary's cache](write-outran-a-shrinking-cache.md)
- [A bulk load beside slow page servers stalled every other session](bulk-load-stalled-other-sessions.md)
- [A host's index of cached pages had no bound](page-index-without-a-bound.md)
- [A clock that was ahead had a branch's own times refused as not kept](fast-clock-refuses-times.md)
- [A reset refused inherited times as not kept, if a slow controller had made the branch](slow-controller-dates-a-fork.md)
- [A host that was frozen with its clocks misdated its next commit](frozen-host-misdates-a-commit.md)
- [A host that was frozen with its clocks kept its lease](frozen-host-keeps-its-lease.md)
- [Heartbeats piled up for a slow acceptor](heartbeats-pile-up.md)
- [Announcements of the saved position piled up for a slow acceptor](announcements-pile-up.md)
- [A page that changed while it was written ended the compute](page-changed-during-write.md)
- [Many truncations stalled ingest](truncations-stall-ingest.md)
- [Overlapping erasures took quadratic memory](overlapping-erasures.md)
- [Deleting and undeleting passed the limit on ancestors](undeletes-pass-the-limit-on-depth.md)
- [An undelete voided a branch's read-only URLs](undelete-voids-read-only-urls.md)
- [A writer that slept through a purge could revive its timeline](sleeping-writer-revives-a-timeline.md)
- [A compute over twelve hours old needed a controller to use its third acceptor](old-credentials-need-a-controller.md)
- [A source with large WAL segments could not be imported](import-of-large-wal-segments.md)
- [A stray file of multixact members made an import claim four billion](import-of-members-ahead.md)
- [A session could take over another's cancel key](colliding-cancel-keys.md)
- [A gateway waited for ever for a silent backend](greeting-without-a-timeout.md)
- [`silt run` lost exit codes and signals, and followed `PGOPTIONS`](run-lost-codes-and-signals.md)
- [Roles and databases with a dot had no working URL](dotted-names-had-no-url.md)
- [The manual's recipes failed with two controllers](recipes-took-a-list-for-a-url.md)
- [`silt diff` found a change in every fork with a superuser](diff-showed-a-forks-superuser.md) (open in part)
- [A relayed session's requests were parsed out of step](relayed-requests-were-out-of-step.md)
- [Sound logins failed](sound-logins-failed.md) (open in part)
- [Sessions were cut that stock Postgres would serve](sessions-were-cut-early.md) (open in part)
- [A killed `silt run` left its fork](killed-run-left-its-fork.md)
- [An interrupted `silt up` left nodes running](interrupted-up-left-nodes.md)
- [Some drivers cannot read a URL with two gateways](two-gateways-and-one-host-drivers.md)
- [A page server's cache filled its own disk for good](disk-cache-filled-the-disk.md)
- [Writes stopped while no controller answered](merges-waited-for-the-catalog.md)
- [A spill disk that is smaller than one flush stops ingest](spill-disk-below-one-flush.md)
- [A page server with an empty disk needed a controller](empty-page-server-needed-a-controller.md)
- [A page server read the acceptors' addresses only once](addresses-read-once.md)
- [Settings for the log stopped every start](readiness-read-from-the-log.md)
- [A full queue of notifications ended the compute](notifications-filled-the-sandbox.md)
- [`COMMIT PREPARED` failed a checkpoint](prepare-record-forgotten-early.md)
- [Ended prepared transactions slowed every start](ended-prepared-transactions-slowed-starts.md)
- [A session kept its locks for 15 minutes after its gateway's machine vanished](session-outlives-its-gateway.md)
- [Losing a zone left some tenants with no page server to ask](route-in-one-zone.md)
- [Root without capabilities could not export](export-by-root-without-capabilities.md)
- [A branch that a lost catalog had deleted could not be deleted again](tombstone-is-a-fence.md)
- [A truncation of transaction status filled the host's cache with zeros](truncated-status-fills-the-cache.md)
- [A relation of absent pages filled the host's cache with zeros](hollow-relation-fills-the-cache.md)
- [A loop over two tables pinned the scratch](command-ids-pin-the-scratch.md)
- [A commit after millions of changes to catalogs discarded the compute](long-commit-record.md)
- [One damaged layer stopped a branch's garbage collection for good](damage-stopped-garbage-collection.md)
- [A page server that had claimed nothing needed a controller to go on](ingest-waited-for-a-claim.md)
- [Overflow stopped light writers when puts failed, and left its objects behind](overflow-without-puts.md)
- [Overflow that was left after a purge stayed for good](overflow-after-a-purge.md)
- [One bad file stopped the sweep of overflow, or hid every acceptor's address](one-bad-file-failed-a-whole-search.md)
- [Forks could still hold up `main`, with copies or with reads that hang](turns-held-by-copies-and-hung-reads.md)
- [A copy whose reads hung kept its turn for drafts](hung-draft-kept-its-turn.md)
- [A half-working controller killed healthy computes](half-working-controller.md) (open for a host that only gateways reach)
- [A controller that had just started knew no hosts](controller-served-before-its-roster.md)
- [A compute that wrote fast lowered its own budget](disk-budget-from-a-stale-sum.md)
- [A full scratch locked everybody out](no-room-for-dirty-buffers.md)
- [A wait for storage ignored cancels](wait-for-storage-ignored-cancel.md)
- [Abandoned reads had no limit](abandoned-reads-had-no-limit.md)
- [A cancel failed a commit that had taken effect](cancel-after-a-commit.md)
- [A cancelled `CREATE DATABASE` left a page busy for ever](cancel-left-a-buffer-busy.md)
- [Votes used up a full acceptor's last room](votes-fill-a-full-disk.md)
- [A full acceptor stayed suspect after its machine restarted](full-acceptor-stays-suspect.md)
- [An acceptor that was away for a day revived deleted logs](laggard-revives-deleted-logs.md)
- [A removed acceptor was awaited for ever](removed-peer-is-awaited.md)
- [Acceptors full of different tails could not repair each other](full-of-different-tails.md)
- [An acceptor whose journal thread was stuck counted as healthy](stuck-journal-is-healthy.md)
- [A reboot beside a lost disk stops commits until an operator vouches](reboot-beside-a-lost-disk.md) (open)
- [A slow disk goes unnoticed](slow-disk-goes-unnoticed.md)
- [A controller of 0.2 calls a branch missing in a purge by id](purge-by-id-through-0.2.md) (open)
- [A host on a few idle cores paces its starts](confined-host-paces-its-starts.md) (open)
- [A tenant passes its storage limit between uploads](storage-limit-counts-only-uploads.md) (open)
- [A table that is dropped after a restore is never freed](restore-pins-a-dropped-table.md) (open)
- [`pg_prewarm` by reading fails on a sound table](prewarm-fails-after-an-eviction.md) (open)
- [A shard's new owner kept it as a standby](new-owner-stays-a-standby.md) (partly open)
- [`silt` can end with SIGSEGV as it exits](segfault-at-exit.md) (open)
- [Large tenants, Amazon's S3 and restores on newer etcd are not tested](what-is-not-tested.md) (open)

## Faults of the checks

- [A fifth profile left each of the fuzzer's profiles on half of the Postgres versions](fuzz-profiles-missed-versions.md)
- [The model of the layers called a missing layer an orphan](model-calls-a-missing-layer-an-orphan.md)
- [The check of the promises said "all kept" while Postgres was crashing](check-overlooked-crashes.md)
- [The check of the promises forgave a deposed compute for a second](check-forgave-stale-reads.md)
- [The check of the promises demanded that a compute show a commit which it was still making](check-demanded-a-commit-in-flight.md)
- [The check of the promises steered round known bugs](check-steered-round-bugs.md)
- [The check's final examination nearly ran out of time](examination-near-its-limit.md)
- [The check of the promises found no time answered, and is left as it was](check-demanded-an-ambiguous-time.md)
- [The fuzzer took two internal errors for agreement](fuzzer-agreed-on-failures.md)
- [The fuzzer blamed Silt for a page that exiting sessions wrote](fuzzer-read-sizes-before-exits.md)
- [The fuzzer stopped at an internal error of Postgres's own](fuzzer-met-an-internal-error-of-postgres.md)
- [Tests that passed without running, or could not fail](tests-that-could-not-fail.md)
- [Four tests failed now and then by faults of their own](tests-that-raced.md)
- [The model on cramped disks waited for uploads that nobody made](cramped-model-lacked-housekeeping.md)
