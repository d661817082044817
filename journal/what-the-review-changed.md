# What the review of 0.1 changed

Each change between release 0.1 and `76ae5b6`, with its cost, as it was written down then. Much of that cost has since been removed.

## Fixed in the correctness review

Each has a file in the [journal](bugs/README.md). **The protocol between nodes is now version 9**, so upgrade all
nodes together. **Together the fixes [cost much speed](performance-of-earlier-commits.md#what-the-correctness-review-cost)**: a pull-request
run takes 4.5 times as long, a cold scan about 7 times, and commits nearly 3 times. A commit takes [one more round trip](bugs/frozen-host-misdates-a-commit.md) to the acceptors,
and [so does every answer](bugs/frozen-host-keeps-its-lease.md), also to a read.

### Lost data

- Uploads, offloaded WAL and imports no longer go into the empty mount point of an unmounted object store. Each request
  checks the cluster's mark, which on S3 is one more GET for each put, listing and miss. Nodes keep a new file, `cluster-id`.
- A single put that [goes to another S3 server](bugs/put-goes-astray.md) is no longer confirmed. Each put on S3 costs one more round trip,
  a HEAD, and so does each change that waits for the catalog's edition. A server whose HEAD fails, or gives another ETag than its PUT, has each object read back whole.
- A controller no longer marks an empty store as an existing cluster's; it waits. If one ever started while the volume was
  unmounted, look under the mount point for a file `cluster`, and remove it.
- Acceptors no longer trim WAL on an object whose put failed before it was durable.
- A branch's writer no longer starts on [a record of its acceptors that may not be durable](bugs/first-members-were-not-durable.md).
  A wake that finds the record there already costs one more sync of a folder, or on S3 a HEAD and a GET.
- **An import of a data directory could say "Imported" and lack data**: of a standby that crashed soon after a failover, of an
  unpacked tar backup with tablespaces, and of a server that was running in another container or on another machine. The
  first now has all its commits, and the others are refused. Compare such tenants with their sources, or import them again.
- **An acceptor that came back with an old copy of its disk could vote without catching up**, which lost commits or revived
  a deposed writer. After its machine or container restarts, an acceptor now counts only once it has caught up with both
  others. If one is down just then, its branches wait until it returns, or until you run the new `silt node vouch`
  ([runbook](../docs/runbook.md#an-acceptor-waits-for-its-peers)). A restart of the process alone costs nothing, thanks to a
  small file in `/dev/shm`. The first start of this version has no such file, so upgrade with all acceptors up.
- **An acceptor's machine that was resumed from a snapshot of its memory could lose commits.** Acceptors now compare uptimes, and
  treat that like a restart of the machine. So they do a pause of a whole machine of over a second, which looks the same.
  [Some snapshots](../docs/known-issues.md) still go unnoticed; fewer if acceptors may read `/dev/vmclock0` or `/dev/kmsg`.
  An acceptor whose replies travel 2 s longer than another's no longer counts.
- A running acceptor now asks the catalog and its peers twice a second whether its disk has gone back, and does so before it writes or counts again
  after a stop of over 5 s. That exposes more resumed machines. With no controller, it counts 2 s later after such a stop.
  A controller or a peer that comes back later [still exposes the disk](bugs/late-witness-is-outrun.md). That costs one more call after
  a report that failed, one more record after such a stop, and up to 16 marks for each peer on disk and in those calls.
- Peers and writers now [expose most resumed machines](bugs/late-witness-is-outrun.md) that have made as many records as they lost, even if no clock shows the restore.
  So does every witness after a start or long stop with a date that was set back. That costs up to 4 MiB of an acceptor's memory, 16 more marks
  for each peer in memory and in calls, and 8 of the 64 bits of a mark's signature. No stored format changes.
- The marks of a former disk whose sequence was ahead of the date [no longer keep peers from witnessing the new one](bugs/former-disk-crowds-out-marks.md).
  That costs up to 16 more marks for each peer, on disk and in calls.
- An acceptor on a full file system counts again after its machine restarts, even if it missed a deletion or a move.
- When branches wait for `silt node vouch`, `silt status`, `silt rescue` and refused logins now say so. Nodes have a new field in the API, `waiting`.
- After `CREATE DATABASE ... STRATEGY FILE_COPY` of more than half of `--spill-disk`, a branch never started again.
  Such branches now open by themselves, with all their commits.
- An orderly stop of a compute host could crash a Postgres that was reading, and lose its last asynchronous commits.
- A prepared transaction that stayed open for 537 million transaction ids left a branch to which nobody could log in. Such
  a branch now opens; give the `ROLLBACK PREPARED`.
- A branch with more than 80 MiB of state in prepared transactions never started again. Such a branch now opens.
- After an old catalog is accepted, a fork that was first written since no longer opens empty, and a branch whose acceptors
  have changed since finds them. Both hold for a copy that passes for current, too. **A branch's first writer now waits
  for one put to object storage, and cannot start while that is down.** New objects: `first-members/`, `catalog-editions/`.
- A restored catalog that lacked only its last half second, or what was done while object storage was down, passed for current
  and undid confirmed changes, such as a fork or a revocation. **The API now answers a change only after a listing and a put in
  object storage and one more commit to the catalog, and so does the start of a branch's first writer. While object storage is down,
  a change takes effect but fails as `unavailable`.** Wakes, commits, URLs, and starting and stopping computes go on.
- A copy of the catalog that passed for current could end a move of a branch's WAL otherwise than the lost one had, which gave the branch
  two quorums. The ending is now put in object storage first, under `later-members/`. **While that is down, a move copies the WAL but
  does not end**, so a drain waits, and a replaced acceptor does not count in its predecessor's place yet.
- A controller repeats a slow put or listing of the catalog's edition, so one that is lost holds up no change.
- After one restore of the catalog, a backup of the lost one no longer passes for current. Each start of a controller now leaves an id in the
  catalog and under `catalog-editions/`, which takes five more requests to object storage.
- Nor does it pass when it is restored under running controllers. They compare those ids before each confirmation and every 5 s.
- Nor if a controller slept through the first restore. The objects in `catalog-editions/` now name who made them, and so does a new row, `raises/`.
  **Controllers of earlier releases do not see those objects, and could take an old catalog for current**, so run none after the upgrade.
- The API's reads showed changes that were not confirmed, and that a restored catalog could undo without a word. A read of tenants, branches, tokens or
  an audit log now waits for the confirmation of what it shows. **While object storage is down or full, one that meets such a change fails as
  `unavailable`, also in the console,** unless you give `silt --unconfirmed` or send `silt-unconfirmed: true`. These reads ask the catalog once more, and
  each change has rows in a new table, `unconfirmed/`, for a moment. Each controller looks for leftover ones every 5 s.
- So does a branch's URL, position, page, export or compute, if its creation, deletion, undelete, reset, restore, rescue or new password is unconfirmed.
  Each of these reads asks the catalog once more. Changes of settings hold up none of them.
- A tenant whose undelete was not confirmed took commits, which a restored catalog could purge with it. Its writers now wait for the confirmation.
- Several controllers may start with `--lost-catalog-edition`, or one again after a crash. That could get the catalog refused once more,
  or repeat a generation after the next loss.
- A controller starts while object storage is full, so a purge can make room.
- A controller that had just started could refuse a connection with "no compute host is up", or take a healthy host for lost.
- A sweep checks that its timeline is unreachable, for one more read of the catalog.
- A writer that slept through a purge cannot revive its branch's WAL after a wrong clock, a downgrade or a long outage of object storage.
  Acceptors' indexes have one more table.
- A put that arrives late no longer lets an old catalog pass for current.
- A controller that restarts after a failed fsync no longer trusts the kernel's cache of the embedded catalog.
- **No wrong clock destroys data.** One on a controller or a compute host could drop history, expire forks, and purge
  deleted branches and tenants early. Deadlines now also need time that controllers have counted. Time in which none
  runs does not count, and after the upgrade each window and time to live runs once more in full. Each controller
  writes a new catalog row every 2 s, and a branch's row has one more field.
- Making a tenant's undelete window longer no longer purges at once what a controller with a slow clock had deleted.
- A branch that was first woken while acceptors ran on empty mount points was dead once their volumes returned. While two
  of three acceptors are on new disks, no branch now starts for the first time, until the old ones return or `silt rescue` has run.
  A rescue accepts the new disks only until their nodes are seen on others.
- So was a branch that was woken beside one such mount point, and then moved onto a second. It now stays on two acceptors meanwhile.
- **An acceptor whose volume is not mounted now exits**, where it took WAL as a new disk. To go on without that volume, rename its directory and change `--dir`.
  Each start asks the catalog once more, and a new disk gets no WAL until it has answered. The catalog has a new row for each acceptor.
- A node that restarts again and again without serving now counts as down, so its alert fires and its work moves.
- After an old catalog was accepted, a page server's upload of a later branch no longer has that branch's objects deleted.
- An accepted old catalog no longer expires or purges what had been given more time, or undeleted, since the backup. Accepting one
  now lifts every time to live and keeps all that is deleted: set them again, and purge by hand.
- Two exports to one directory no longer mix their files, or delete each other's when one fails.
- An old disk and a laggard no longer make the third acceptor discard a log that an old catalog lacks. So one that missed a
  deletion by more than a day may keep that WAL, until you run `silt node vouch` for a peer whose machine has restarted.
- Two old disks, one after the other, no longer confirm a deposed writer.
- An old catalog no longer opens a purged fork empty because one of its former acceptors remembers it.
- `silt rescue` fences the old writer, waits for a survivor that stalls, and keeps the survivor's last commits, those of
  former members, and those of a page server that becomes the owner. **It now refuses while a member or a compute host is
  silent**, unless you name it in `--switched-off`. Acceptors' journals have a new record, which older releases cannot read.
- `silt rescue` keeps the survivor's last commits also if they begin before the history window, or the branch's clock is behind.
  Layers store five more bytes for each record, from a branch's next commit on. While one of a branch's acceptors is silent
  or has WAL to upload, its history is kept back to its last uploaded commit; if an earlier release ingested that, none of it expires.
  A tail that cannot be checked becomes a branch `tail-…`, or makes the rescue refuse if its start has expired.
- In WAL that an earlier release ingested, a rescue could let a deposed writer's tail undo a `ROLLBACK PREPARED`,
  or drop a commit that was dated out of order. Such a rescue now reads the branch's `pg_xact` twice.
- A rescue that is repeated no longer reports less than it kept. Its row in the catalog has one more field.
- **`silt rescue` left forks unreadable that lay in the survivor's tail**, such as the state before a restore. Pins in the catalog
  have a new field, and `--at` costs a poll of the acceptors for WAL that is not uploaded. If they cannot say who wrote it, a fork or
  restore waits for its upload, and fails if that does.
- A shard's owner no longer sweeps another page server's uploads or overflow before it has uploaded as much itself. An owner that is short of
  disk pays a put, a listing and a delete more for each upload.
- A page server that had adopted a deposed owner's manifest could drop the last copy of that WAL. A sweep now reads such a manifest, and
  leaves its layers until the owner has uploaded as far.
- `silt rescue` missed what a deposed page server had uploaded last. It now lists each shard's manifests, and
  needs a page server if one goes further. If that one is damaged or swept it tries the others, at the cost of an upload each.
- A sweep could delete the last copy of some WAL if a deposed page server's manifest was damaged. That server's unused layers now stay
  until [you delete the manifest](../docs/runbook.md#silttimelinefailed).
- `silt rescue` gave up a deposed page server's uploads if the owner's disk damaged its copy of them. It now tries three times, and then fails.
- `silt rescue` waited 300 s and failed for a fork whose ancestor had lost WAL that it needs. It now refuses within seconds, and succeeds once the fork is purged.
  If that WAL is in a survivor's tail or on any page server, it copies it to object storage and goes on. That may move a shard.
- With more than three page servers, a rescue could miss the one that had the last commits. It now asks them all, so any that stalls delays it.
- A rescue gave up the commits of a page server that had stalled for a few seconds. It now refuses, also if a firewall rejects connections to it,
  and for an acceptor that is no longer a member. **Every silent acceptor and page server must be named in `--switched-off`**, or removed from the cluster if it is no member.
  Only under `silt up` does the command see for itself that a page server's process has ended.
- Evicting a tenant could drop the last copy of commits that the acceptors had lost. Such a branch now stays, and finding that out takes up to two seconds.
- Taking over a shard, or rescuing it, took time quadratic in the size of a merged run that was not confirmed. A large run is now divided first,
  which takes local disk for about an eighth of it, or for a second copy of a record that is most of it.
- A deposed page server could serve old pages if it found a local layer damaged just as it adopted its successor's manifest.
- A page server's ingest could stop for good when forks had filled its memory with WAL that waited for their ancestors. Such WAL is now read again.
- The runbook's restore of etcd made three clusters of one member each. It now gives the whole commands.
- A page server no longer drops what may be the last copy of some WAL when it adopts a manifest, takes over a shard, uploads after
  it was deposed, is full or finds a branch idle. If no acceptor has that WAL, the branch stays in its memory for up to a day, and counts towards `--timelines-max`.
- Acceptors that return after a rescue are fenced. `silt rescue T/B` says when other timelines of `T` are stranded.
- **A reset or delete of a branch whose acceptors were on other disks did not fence its writer**, whose later commits were
  lost. It now waits until every compute host has answered, or has been removed.
- **The repeat of a purge that had failed half way could purge a new tenant or branch of that name.**
- **A delete, reset or restore that was delayed on one controller could hit the name's next branch or tenant.** A final refusal
  now costs a catalog commit, and is repeated under the same `Idempotency-Key`.
  A survivor's last WAL never replaces a saved commit or prepared transaction, and the times before the last saved commit stay valid.

### Wrong answers

- Damage to a compute host's disk could change the preloaded library, and so a query's answer. The library now comes
  from memory, at 1.3 MiB for each compute. Computes therefore also start from a directory that is `noexec` or has a space in its path.
- A fork of a live branch's head is no longer refused as "not kept" when another fork of it is deleted just then.
- A host's page cache could keep serving a page that had been erased, if two forks started together beside a garbage collection.
- `silt diff` shows invalid indexes, which it passed over. That takes one more connection to each database.
- `silt diff` no longer misses a change in a database that is not UTF-8, or in the empty and comment-like lines of a literal.
- After an upgrade from 0.1, a page of a fork's copied BRIN index could be unreadable. It reads again.
- **A BRIN index that 0.1 had copied could miss rows after the upgrade**, in forks and restores of that past too. A branch's first
  compute now rebuilds it, or empties it, while clients wait. **Summarize those again**, as
  [described below](#sequences-and-brin-indexes-what-to-check-if-you-used-01). Tenants that 0.1 did not make pay nothing.
- A late read by a fork that had just been deleted could leave an erased page in the host's cache. A host that first meets a fork older than its history window now
  caches its pages apart from its parent's.
- **After a compute host's clock went back or was behind, a time could show later commits**, such as the `DROP TABLE`
  that a restore was to undo. Controllers now compare clocks, and refuse a time whose meaning depends on a clock that was
  over 0.25 s off. A lookup of a time costs a ping of each acceptor and host, and waits up to 2 s for one that hangs.
  The catalog has two new tables.
- A time that a restore or a fork of the past left behind showed older data, if the controller's clock was behind then.
- A time that a restore by 0.1 left behind showed older data, after another restore or a fork, or once the branch that kept it was
  deleted. **A time from before the upgrade is now refused between a branch's fork or restore point and its next commit.**
  The refusal gives the LSN.
- So is such a time after the last commit that a restore by 0.1 left to another branch, on that branch. It could show a restore point.
- After a controller's or a host's clock was ahead, a restored or reset branch or a fork of the past refused its own times as not kept,
  and could show a restore point for a time that a later restore had left. They are now answered, or refused as ambiguous with an LSN.
  The catalog's rows of eras have a new format, which earlier controllers refuse.
- **A time could show the wrong commits if a host with a wrong clock died before a controller had read it.** Acceptors' replies now have
  their time, and a host notes its clock's error in two unused bytes of each commit record. Page servers store one more value for such commits.
  While one acceptor's clock is wrong and another acceptor is away, times around a branch's commits need an LSN.
- So it could if the host's machine had been frozen together with its clocks. A host now asks the acceptors before it sends a commit, so
  **commits take two round trips instead of one**. When an acceptor's clock leaps ahead, or is first read ahead of the others, times around the next second's commits may need an LSN.
- After a reset, a branch that a controller with a slow clock had made refused inherited times as not kept. The refusal now gives their LSN.
- A time is no longer answered while its tenant writes on a host whose clock no controller can read. The request is to be repeated.
- A host's wrong clock went unrecorded if a compute there stopped at once and its controller failed. Ending a writer's lease now
  costs a ping of its host.
- A time that a reset had dropped showed the parent's data, on a branch that a restore had left while the controller's clock was ahead.
- A controller that was slow to start beside another could have times refused as ambiguous, though no clock was wrong.
- A purge that raced an undelete could report success and delete nothing.
- A deposed compute whose host was paused went on answering a running request with old rows. So did any open session, for a second after
  its machine had been frozen together with its clocks. Now **every answer, and every 8 kB of a long one, waits for a round trip to the acceptors**, except on
  a read-only URL. On one machine, `pgbench -S` is 3 to 4 times slower than before the review, and `COPY TO` 9 times. Without a majority, no query can send its answer.
  An acceptor that is 1,024 requests behind is left out of these round trips, and may rejoin them up to 250 ms late.
  [Announcements of the saved position](bugs/announcements-pile-up.md) to it now have a limit too, so it may learn that position one heartbeat later.

### Security

- A controller whose clock is behind refuses expired tokens, once it has compared it with the acceptors'. Tokens now expire early while most of those are ahead.
- **A `rotate-password` that was interrupted left the old sessions running.** If one ever failed, run it again.
- **One damaged member of etcd could revive a revoked token or a replaced password.** If a controller ever logged a damaged
  member, check `silt token list` and `silt audit`. Most API requests now take two more round trips to etcd.
- Without PID namespaces, **a shell that kept forking could outlive its branch**. Restart the machines of such compute
  hosts if `ps` shows processes of a sandbox's user with no Postgres.
- Code that had broken out of Postgres could pin gigabytes of the host's memory, by reading the index of a page cache. Restarting the host frees them.
- **Code that had broken out of a fork's Postgres could read pages that its ancestors wrote after the fork**, in the host's
  page cache; so could code in a read-only URL's. Computes now read that cache only through their host, so a cached page
  costs a request. If someone whom you distrust had a superuser on a fork, treat its ancestors' later data as exposed, and
  change the secrets in it. There is nothing else to run.
- Forks that left a large WAL record unfinished could freeze the commits of other branches on their host. A compute that
  waits to send such a record now holds all of it in the host's memory, up to 47 MiB instead of 4 MiB.
- One or two tenants could keep all others from starting on a host. Forks now give way by what is short, memory included,
  and within 1.5 s. A tenant without a compute waits at most three seconds for processors, so a burst slows running computes more.
- Without namespaces, shells in two computes could signal to each other through a descriptor that they shared.
- While page servers were away, a query could wait `--read-timeout` once for each request ahead of it. Time in the queue now counts.
- Forks whose copies of a database waited for object storage could hold up such a copy on `main`. A slow copy now makes smaller layers.
- A page server that was cut off from controllers could leave objects of a purged branch for good. The leading controller now finds
  them, those of earlier releases too, by listing all tenants' objects every six hours.
- A relation that is long but has next to no pages, as a superuser can make one, filled its host's page cache with zeros.
- **A `main` that held its host's memory kept other tenants from starting there**, and had their forks displaced. Whoever is furthest
  over [a fair share](../docs/limits.md#sharing-a-cluster) now gives way, so **on a host that is short of memory a `main` can lose its
  sessions**, though no saved commit. Protected branches go after their tenant's forks. The catalog has a new kind of task.
  Other hosts are tried first, which delays a start by half a second for each host that is short of memory.
- The kernel's memory killer took a protected branch as readily as any fork. It now ranks with `main`.
- Code that had broken out of Postgres could make its host keep half a megabyte for each compute that it ended.
- **A hostile source could make an import copy any file of the importing user** into its tenant, `operator.token` included. If you
  imported a database whose superusers you distrust, replace the tokens and secrets that this user could read.
- **A fork's ordinary URL could become its branch's superuser**, and so get a shell in its sandbox: in every tenant through
  `pg_write_all_data`, and in imported ones through closed templates, members of extensions, locked tables, or a source with the
  roles `admin` and `app`. **Run `silt tenant sanitize` on every tenant**; `silt tenant list` warns of each. Then look at `\du`
  for superusers that you did not make. It treats a tenant [as an import does](../docs/import-export.md#privileges-and-secrets), so
  it also gives `admin`'s tables to `app` and drops event triggers. Only a superuser can now have `pg_write_all_data`, and an
  import refuses a source that it cannot make safe. The first controller to start makes a new empty image, with `initdb`.
- An import also refuses altered operators, operator classes and languages, copies only WAL from `pg_wal`, and denies the source's
  code sockets. **`silt tenant sanitize` ends the tenant's sessions**, and covers the forks that are made while it runs.
  If it is interrupted, run it again: that closes the databases which it had opened.
- **A fork, restore, undelete or read-only URL from before `silt tenant sanitize` had the old ways to a superuser.** Only `silt url --admin`
  now opens such a state, until an operator runs `silt tenant sanitize TENANT --branch NAME` on it. So a restore across that point
  needs an operator. A timeline's row has a new field, and a tenant's two new values. `silt tenant list` warns of every tenant that an earlier
  build made or sanitized, since none recorded where. Logins to a sanitized tenant read one more row of the catalog.
- A fork could make `silt tenant sanitize` fail, with a database's settings or a name that is not UTF-8. Gateways now pass such names on.
- While `silt tenant sanitize` ran, and in forks of that time, ordinary roles could enter closed databases. Those now have a connection
  limit of zero meanwhile. The command no longer gives a new tenant's database `postgres` to `app`, which closed a sound tenant's past.
  A later run that removes anything now also closes the past from before a restore, and the branches that are deleted by then.
  Deleting or restoring a closed branch no longer opens what is kept of it.
- A `silt tenant sanitize` that failed or was killed could leave a past open, and a branch that was deleted during a run came back open.
  The deleted branches are now also closed after a failed run, so that an undelete then needs an operator. A tenant's row has a new field.
  Removing an ordinary role's password no longer closes a past. An open past has the ways to a superuser that the run removed. So if one
  of your runs did not end, [close that past yourself](../docs/import-export.md#privileges-and-secrets).
- **An import is refused on a kernel without Landlock**, where a source's code could read and write all that the importing user can (`nobody`, for root),
  and a server's base backup could write as that user, even root. If you imported a source that you distrust there, replace that user's tokens and secrets,
  and check its files.
- An import of a source with a prepared transaction kept other servers' passwords in dead rows. It is now refused. Change those passwords.
  It kept the hashes of roles' passwords too. For such a tenant, end that transaction, run `silt tenant sanitize`, and change those as well.
- A source's prepared transaction could hide a write to a catalog such as `pg_inherits`, and give a superuser when it was committed.
  An import and `silt tenant sanitize` now refuse it. Roll back the prepared transactions that came from a source that you distrust.
  They also refuse a relation without a file of its own, which could let a table's owner write a catalog,
  and a catalog with an init fork or with somebody's table for its TOAST table.
- An import took files that Postgres does not read, and that it had thus not examined. It now refuses a segment with a relation's rows after one that is
  missing or not full, and leaves other such segments and misnamed prepared state behind. It also refuses an altered index of `information_schema`'s TOAST tables.
  Each could make a fork's URL a superuser. **Run `silt tenant sanitize` on every tenant from a source that you distrust**, even if
  `silt tenant list` does not warn of it, and then look at `\du`.
  Neither an import nor `silt tenant sanitize` refuses a database after `REINDEX DATABASE CONCURRENTLY` any more.
- An import of a damaged copy dropped an index's stray segment without a word if its pages had no items, as some of GIN, hash and bloom have none.
  That is now refused; `REINDEX` mends a tenant that lacks such pages. A base backup is no longer refused for a stray segment of an index that was still being built, unless `CONCURRENTLY`.
  An import lists its copy's files twice, and starts Postgres twice more for each stray segment.
- A hostile source's code can no longer change the modes of the importing user's files, or reach System V memory.
- **A fork could make `silt diff` send a password to a server of its choice**: the fork's own, or one from `~/.pgpass`. If you
  compared forks of strangers' code, change the passwords of that file's entries whose host is `*`.
- With TLS, clients that stopped reading kept their places in a gateway after their backends had gone, and could keep a branch's
  owner out. They now lose them within 35 s. A relayed session takes one more descriptor.
- `STRATEGY FILE_COPY` could store any amount, whatever `--storage-max`. A tenant that is over its limit is stopped
  as it stores more, or at once when its limit is changed.
- Forks that copied databases could keep their tenant's other branches from waking, by holding all its turns to ingest.
- Code that had broken out of Postgres could write WAL that made its host, or an export, allocate memory without limit to list files.

### Crashes, hangs and other broken promises

- A hundred deleted branches on replaced disks no longer keep new forks from starting. The check of such a disk then reads all of its node's seats.
- Inserts beside a checkpoint could end a compute with a false "a page of its scratch fails its checksum".
- Tens of thousands of `TRUNCATE`s or dropped tables stalled ingest, until the branch could not wake.
- Many truncations of one table at different lengths could take every page server past its memory. **Layers have a new format**,
  which earlier releases refuse. Stored layers stay readable, and there is nothing to run.
- A branch at the limit on ancestors can be deleted only with `--purge`. It could come back too deep to fork.
- Read-only URLs work again after an undelete.
- A purged branch whose acceptors' disks are gone no longer keeps new forks from starting, unless [an old catalog still has it](bugs/forgotten-branch-stops-forks.md).
  Checking a new disk takes a few more reads of the catalog.
- An acceptor that has never heard of a timeline takes it from a compute over twelve hours old without a controller, even
  with a second acceptor dead. Hosts renew their computes' credentials, and acceptors drop no tombstone while no controller is fit.
  An acceptor's index has one more table.
- A source with WAL segments of 64 MB or more can be imported, and a stray file in `pg_multixact/members` no longer makes
  an export write gigabytes of zeros. If an export does, import that tenant's source again.
- A gateway no longer sends a cancel request to another session with the same key, or waits for ever for a backend on another
  machine to begin its session.
- asyncpg can use a URL with two gateways.
- `silt run` that is killed while its fork is being made no longer leaves the fork. `silt up` that is interrupted before the
  cluster serves leaves no nodes, and exits with 1.
- A page server's disk cache could fill a disk smaller than `--disk-cache`, and stop ingest for good. It now gives way, also
  at the first start of this release.
- A running compute's writes failed after about 4 GiB of WAL without a controller, because merges waited for the catalog.
- A page server that started on an empty disk could not ingest until a controller answered. Acceptors now keep their addresses
  in object storage, under `acceptors/`. A page server reads them every few seconds until a controller has answered it.
- Computes now start whatever `--postgres-setting` says of Postgres's log, such as `log_error_verbosity=verbose`.
- A full queue of notifications fails `NOTIFY`, and no longer ends the compute. It now takes room in the scratch.
- `COMMIT PREPARED` no longer fails a checkpoint beside it. A host keeps a compute's `PREPARE` records until the next checkpoint.
- Code that has broken into Postgres cannot flood page servers by abandoning its reads.
- Forged WAL can no longer make a start load any amount of prepared transactions or databases. A host no longer
  keeps the prepared state that a compute started from.
- A branch with over 21,000 databases starts again. `CREATE DATABASE` now fails at 25,000, and a sandbox may have 524,288 files.
  One with over 131,072 from an earlier release starts, and is exported, with a higher `--loaded-databases-max`. An import refuses so many,
  and over 256 MiB of prepared state or 12,800 prepared locks, instead of making a tenant that cannot start.
- A logical message over 47 MiB, a very large `PREPARE TRANSACTION` and twelve million subtransactions no longer end the compute.
  The message is saved without its content, and the others fail alone. Prepared state is now limited to 43 MiB each, and 252 MiB in all.
- A `PREPARE TRANSACTION` with a million and a half locks fails alone too. Each one now reads Postgres's table of locks.
- A commit or an abort no longer ends the compute when its subtransactions and what it drops fill a record together. A statement fails first.
- Using 13,000 databases no longer fills a compute's directory and fails connections. Past about 6,000, sessions start more slowly.
- An error late in `PREPARE TRANSACTION`, such as a lack of memory, could end every later compute of its branch. It now ends only
  that one, and the transaction stays prepared. A start with prepared transactions makes one more round trip to a page server.
- Starts no longer slow down with the number of prepared transactions that have ended. Each makes one more round trip to a page server.
- A session whose gateway's machine vanishes gives up its locks within 30 s. It could keep them for 15 minutes.
- The three page servers that a compute knows for a shard are in different zones, so losing one no longer holds a start for 30 s.
- Root can export in a container that has dropped its capabilities.
- After an old catalog is accepted, a branch that had been deleted since can be deleted again.
- After Postgres had truncated `pg_xact` or `pg_multixact`, the next start filled the host's page cache with zeros. To get that
  room back at once, stop the host and delete its `page-cache` directory.
- A long transaction that wrote several tables in turn could fill the scratch, and fail with "No space left on device".
- A transaction with over three million changes to catalogs, such as new large objects, discarded its compute when it committed.
- One damaged layer stopped its branch's garbage collection for good. The rest of the history is now collected.
- A page server whose `--spill-disk` was under 128 MiB could stop ingesting for good. It now flushes sooner, and lets a flush that
  needs over half of that share pass it.
- Without a controller, a page server that had restarted stopped ingesting at half of `--spill-disk`. It now spills to object storage,
  and deletes those objects when it is done. While puts fail, only the heavy writers wait.
- Forks that copied databases, or whose reads from object storage hung, could hold up the ingest of their tenant's other branches.
- **A controller that had lost its link to a compute host, or was back from a pause, killed healthy computes** or kept
  branches from waking. It now gives way to another. Controllers ping hosts. If only gateways reach a host, its branches
  stay there until `--gone-after`, and one whose compute has stopped meanwhile does not wake before then.
- On a nearly full disk, a compute that wrote fast could be discarded although it kept within its limit.
- A statement that filled a compute's share of the disk could leave the branch unreadable. Shared buffers are now at most a
  quarter of `--scratch-disk`, and a compute that still cannot write them is discarded.
- `statement_timeout`, cancels and `pg_terminate_backend` now end a statement that waits for page servers, within about a second.
- A `CREATE DATABASE` that was cancelled or failed while it waited for page servers could make every later reader of one page hang, logins included.
  One that found the scratch full could make checkpoints hang. The fixes cost nothing.
- A `COMMIT PREPARED` of a `DROP TABLE` no longer keeps its locks if page servers are away. It waits for them, or its compute is discarded.
- An acceptor whose file system was full could use its last room for votes, and then neither trim nor start. One that is
  stuck so today needs 16 MiB more.
- An acceptor that returned after more than a day no longer copies deleted branches' WAL back to its peers.
- `peers_unheard` does not count an acceptor that has been removed.
- Two acceptors that had reached `--log-disk-limit` with different uncommitted WAL could block each other for good. Repairs
  may now pass the limit by that much.
- An acceptor whose journal is stuck on a working disk now shows as unhealthy, and raises `SiltDiskFailing`.

## Computes

- **No FUSE.** Postgres runs with a preloaded library, so Silt needs no device and no capability, and an
  ordinary user has spares too. Without TLS nothing relays a session.
- **Transactions of any size.** None is ended for what it writes, and `VACUUM` finishes on a table
  larger than the scratch. Temporary data that fills the scratch fails its statement, not the compute.
- **Each compute runs in a sandbox**, as root or not: it sees only Postgres's programs and its own files,
  and has no network. `dblink` and `postgres_fdw` therefore cannot connect. `silt doctor` names the
  protection that a machine gives.
- The options for a control group, the scratch's memory, anticipated reads and dropping the kernel's cache
  are gone. `--scratch-limit`
  now defaults to the compute's share of the disk. `SHOW fsync` says `on`.

## Acceptors' disks: what to check if you used 0.1

- **Acknowledged commits could be discarded.** It took two or three acceptors of a branch starting on
  empty directories, as when a volume is not mounted yet, and then returning on their real disks. The
  branch's WAL was assigned to the vanished directories, and the real disks dropped all of it that
  was not uploaded: normally the last three minutes of writes. Restarts, drains and the loss of one
  disk did not cause it. An affected branch gave no wrong answers: it has refused connections with
  "no majority of acceptors" ever since. To check, upgrade and run `silt rescue`, which lists every such
  branch with the time of its last surviving commit. If you kept the empty directories, they may have the
  rest: [start the acceptors on them](../docs/runbook.md#siltquorumlost) before you accept a loss. If you
  replaced such a branch by a fork of its past, that fork lacks those commits.
- An acceptor that leaves a branch now keeps its WAL until that is in object storage. One that gives up
  a damaged disk twice keeps both copies.
- `silt rescue` brings back a branch that has lost two acceptors, from the survivor, page servers and object storage.
  Such a branch can also be deleted or reset, and a restore that waits for it blocks no fork or export
  of the past.

## Security: what to do if you used 0.1

See the new [SECURITY.md](../SECURITY.md) and [tokens, protection and limits](../docs/access.md).

- **An import brought privileges and secrets along.** With an event trigger or a grant in the source, any fork's
  URL could become a superuser, and every URL could read password hashes and the passwords of subscriptions and
  foreign servers. Run `silt tenant sanitize` on each tenant that `silt tenant list` warns of, look at `\du` for superusers that you did not
  make, and change the passwords that the source held. An import also followed links out of its source.
- **`silt run` gave its command `SILT_TOKEN`.** Revoke the tokens that CI used, make forks-only ones
  (`--forks-only`, `--ttl`), and run `silt branch rotate-password` on `main`. The command now gets the `PG*` variables.
- **`main` is protected**, in existing tenants too: unprotect it before you delete it or give it a time to live.
- **A deleted tenant, or a branch that was protected or long-lived, keeps its space for a day**, and can be
  undeleted. `--purge` deletes at once.
- **The GitHub Action uses only branches that it labelled**, so delete those that 0.1's made. It takes names like
  `feature/login`. Do not run it from the pull request's checkout, as its old example did.
- `silt audit` shows who changed what.
- **Every user of a node's machine could read its WAL, pages and catalog.** A node now makes its directory private.
  If object storage is a directory that you made, run `chmod 700` on it.
- `silt status` and the API's list of nodes say what confines each host's computes, and its gaps. Silt runs as root
  without any capability.
- One URL or token can no longer lock others out. Sessions, connections and requests are shared fairly, and a tenant
  has limits of 10,000 branches and 16 TiB. Failed logins are logged and slowed.
- `dblink` and `postgres_fdw` can no longer connect back to their own branch, and `--admin` ignores a
  search path that is set for the database.

## Sequences and BRIN indexes: what to check if you used 0.1

[What to check if you used 0.1](../docs/old-releases.md#sequences-and-brin-indexes) describes both faults, and has the SQL.

- **Importing a crashed data directory could write into the source**, if that had run `CREATE TABLESPACE` since its
  last checkpoint. If such an import failed, let the source recover and run `pg_amcheck --all --heapallindexed` on it, or
  restore that tablespace from a backup.
- A vacuum after a restart no longer writes pages again that were already pruned.

## Times and history: what to check if you used 0.1

- **A time could show later changes.** `--at TIME` included what the next transaction did outside
  MVCC, such as `setval` or `DROP DATABASE`. It now ends at the last commit. LSNs were not affected.
  In a branch that you forked or restored by time, check that each database opens, and compare each
  sequence's `last_value` with its column's `max()`. If one is wrong, fork that time again.
- **A time that a restore had left behind showed the restored state**, without an error. So did one
  before a reset, or after the moment of a fork of the past. It is now refused, with the name of the
  branch that has it. If you restored a branch twice, the second time to a later moment, you got the
  first moment again: fork the time from the oldest `NAME-before-…` branch in `silt branch list`.
  Restores that 0.1 did are recognised too, [as far as they left traces](../docs/limits.md).
- **An export that met a restore could show the wrong history**, since its LSN was looked up first. Compare
  the times of your exports with those of the `NAME-before-…` branches. It is now one request. Imports and exports
  also move on to another controller if one fails.
- **An `Idempotency-Key` that was reused with another body returned the first answer**, and did nothing.
  It is now a conflict. `silt` and the GitHub Action never reuse a key. If your own client does, look in
  `silt token list` for operators' tokens that you meant for one tenant, and revoke them.
- Read-only URLs work with no acceptor running, and while a restore waits for a quorum, if page servers
  or object storage have the LSN.
- A child can no longer go back before its fork once its parent is deleted, as the documents said.
  0.1 sometimes served a grandparent's history, which was correct data.

## Smaller faults of 0.1

- With more than three acceptors, accepting an old catalog could cost a fork all its commits, if its first
  writer came after the backup. Its acceptors are now looked for before it is used.
- **`cargo test --release` replaced `target/release/silt`** with a build that broke its promises on
  purpose if `SILT_PLANTED_BUG` was set. If `grep -c SILT_PLANTED_BUG` on a deployed 0.1 binary is not 0,
  check that no node has that variable, and install one from `make build`.
- **`silt diff` said "the same"** when only a role or another database differed. It now compares roles,
  and every database with its settings, and so also needs `psql` and `pg_dumpall`. Run it again on open branches.
- A tenant's token was told a compute's process id and directory on its host. Only operators are now.
- `silt tenant show` counts an import. Its figure for an imported tenant rises by that much.
- Deleting, resetting or restoring a branch deletes its statistics file on compute hosts. Those that 0.1
  left go when `--statistics-disk` is full.
- Two `silt up` at once no longer pick the same port.
- The console counts idle computes too, shows notices above the chart, and logs no NaN.
- Page servers report `keys_pending` and `ingest_buffer_bytes`.

## Faults of 0.1 that stopped work

None of these lost data or gave a wrong answer.

- One acceptor, page server or controller that had missed a rotation of secrets failed commits,
  reads or API calls. One acceptor's "trimmed" stopped ingest although others held the WAL. Clients
  now ask the other nodes before they take any such answer as final.
- Healing stopped, silently, once half of all registered nodes were down, however long ago. If you
  scaled down without `silt node remove`, branches may have been left with two good acceptors. They
  are repaired after the upgrade; `logs_moved` in `silt status --json` counts them.
- A start that fails on one compute host is tried on up to two others.
- The embedded catalog recovers by itself once its disk has room again. It needed a restart.

## The page cache

- A compute host keeps the pages of forked branches on its disk, fetches them in the background, and keeps
  them across a restart. **`--page-cache` now limits disk, not memory**: 256 GiB by default, and never more
  than half of what is free. Evicting a tenant empties this cache too.

## Benchmarks

- `silt bench pr-run` measures one large tenant (`--size`), or 2,000 of which most are asleep
  (`--fleet`). It reports requests, pages and processor time, and with `--floor` the same runs on
  freshly started stock servers. `scripts/bench-cluster.sh` runs it on separate machines.
- `cold` also measures a fork whose host has the pages, and `commit` selects alone and connecting.
  Several goals are stricter: see [the targets](../docs/performance.md#what-silt-is-built-for).

## Half-broken machines

- Nodes check their own disk, their object storage and their links to peers. One that fails where its
  peers pass is `unhealthy` in `silt status`, with the reason; it gets no work, and is let back in by
  itself. 0.1 went by heartbeats alone. `/health` fails for it, and six new alerts cover these faults.
- An acceptor or a page server exits at its start if its object storage is not the cluster's, and
  says so. So does any node with a plain-HTTP S3 endpoint and no `AWS_ALLOW_HTTP=true`.
- A stuck page server no longer holds up other servers' uploads, nor one stuck log the healing of others.
- Damage in pages of a table that was dropped in a later upload no longer stops cleanup.
- A controller that is cut off or hung costs a client half a second, once. `silt` spreads tenants
  over all controllers.
- Awake branches take connections promptly while controllers or etcd hang. That now ends 15 minutes
  after a controller last confirmed the password (`--remember-logins-for`).
- **With several gateways and no `--gateway-address`, a URL lists two of them**, and so outlives either.
  Set `--gateway-address` if a driver takes only one host, as `pg` for Node.js does.
- A session over TLS ends within 5 s when its compute host freezes or loses power.
- A busy acceptor writes to the catalog once a second, not 20 times.
- Draining a compute host lets the runs on it finish, for up to `--gone-after`.
- `SiltComputesDiscarded` no longer fires for ordinary deletes, resets and takeovers.
- `silt up --gateways COUNT`.
- The protocol between nodes has changed, so upgrade all nodes together.

## A faster way to the first statement

- `silt branch create --start`, or `"start": true` in the API, starts a fork's compute at once and returns
  its URL. `silt run` does so.
- A fork, a login and a deletion wait for etcd far less often, and a connection to an awake branch asks
  a controller once. Nodes keep spare connections to each other.
- With TLS, a session has one relay where the gateway and the compute host share a machine. A fork's URL
  names that gateway if there is one.
- A tenant's forks keep to the hosts that have its pages, and spread over more as its load grows.
- Deleting a branch no longer waits for its writer's next heartbeat.
- Logins as other roles than `app` no longer start a second backend each.

## Cold tenants

- A page server fetches a small tenant whole when a compute first reads it, and a larger one once reads keep
  missing, in parallel requests of 2 MiB. Scans are read ahead, and slow requests to object storage are hedged.
- A page server's disk cache outlives a restart.
