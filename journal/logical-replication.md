# Logical replication out

**The problem.** A primary must feed warehouses and queues. Postgres can decode its own WAL, but it keeps slots in files that a compute loses, and reads WAL that a compute does not have.
[The internals](../docs/internals/slots.md) describe what was built.

## Where a slot's WAL waits

| Option | For | Against |
|---|---|---|
| Acceptors keep it | nothing new | An absent consumer fills a disk that all tenants share |
| Ingest stores each record under a key | no change to acceptors or controllers; the least code | The WAL stays in layers for the whole history window, even for a consumer that keeps up. It is compacted again and again, is resident on a page server's disk, and all lies on shard zero |
| The page server archives it before it confirms an upload | no change to acceptors | An upload would need the acceptors, and a rescue uploads without them |
| Acceptors archive the last 64 GiB of a branch with the switch | simple to explain | 64 GiB for each such branch, even with no slot. The switch must reach acceptors before the first slot, and outlast a restored catalog |
| **Acceptors archive from the LSN that shard zero confirms with its upload** | Only what a slot needs. The LSN is a function of the WAL, and is stored in the same write as the upload that allows the trim, so nothing can race | One more key is read at each upload of any timeline |

The last was chosen. Its one gap would be an upload between a new slot's reservation of WAL and the record that says so. Postgres closes that itself: it saves the slot once before it reserves.

## What fails silently if it is left out

Each was left out in turn, and a test in `end_to_end/slots` failed.

| Left out | What the test saw |
|---|---|
| the snapshot at `restart_lsn` | one of three commits, and no error. The planted bug `slots-lack-snapshots` stays, for the check of the promises |
| the mappings of rewritten catalogs | a row without one column's value |
| the wait until WAL is saved | decoding passed positions that the next writer would use again |
| the timeline's start as a bound | a fork had its parent's slot |
| the archive before a trim | an error, at least |

Two of those tests passed without the guard at first. A small disk limit had moved all WAL to the archive anyway, and a read to the end of flushed WAL waits in Postgres for the rest of its last record.

## Wrong guesses

- **`XLOG_NOOP` for a slot's record.** The host shortens a giant logical message into no-op records whose contents SQL has chosen, so a tenant's SQL could have forged a slot. The records have the type of a clean stop's instead.
- **Telling a physical stream by the lack of a held slot.** A slot stays held after an error that PL/pgSQL catches, and a replication connection can run SQL. The library looks at the command instead: all slots are logical, so one that names a slot is not physical.
- **Refusing commands from the hook of the server log.** `app` may set `log_min_messages`, which turns that hook off.
- **Running `CREATE PUBLICATION` as a superuser.** Event triggers would have run as one too.
- **Not logging slots once the host has begun a stop.** A sender that saves its slot at that moment would let `VACUUM` remove catalog rows that the stored slot needs. The library asks `pg_control` whether the shutdown checkpoint has begun.

## What it costs

A branch without the switch reads no key at its start and writes no record. The table in `end_to_end/costs` is unchanged.
A branch with it has its own kind of spare Postgres, up to 80 MiB of the host's memory, and one question to Postgres before its first session.
Each slot writes about 400 bytes and waits for one quorum round whenever its `restart_lsn` moves, which is every 15 s under load and never while the branch is idle.

## Not done

- Postgres can make an update's record as long as the old row, and no hook precedes that. Under `REPLICA IDENTITY FULL`, a row of over 47 MiB therefore ends the compute.
- An absent consumer on a branch that writes little adds an object every three minutes, and each upload lists them all. Nothing merges them.
