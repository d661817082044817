# Plan a compute once

## The problem

A review before the features of 0.4 found that each of them would have to edit the path of a fork and of a wake, and that this path went back and forth.

- `wake/mod.rs` had 494 of its 500 lines. A fork, a wake and a login's look-up each worked out a compute's rights by itself. They had already
  drifted: a started fork took `is_app_ordinary` from the tenant as guessed before its transaction, and the others from the row that the commit compared.
- "Writer, or reader at an LSN" had five forms. Three were an `Option`, with no room for a replica.
- The whole decision ran in a closure that `Rows::transact` repeats. That closure asked the parent's acceptors, spawned two tasks, and added to the
  roster's count of placed work. An attempt that lost its commit left a ping, a download on a page server and four counts behind.
- Whether a request was refused could be tested only with a catalog and a host.

## The design

Each request reads its **facts**, makes a **plan** without I/O, **commits** it and **launches** it (`branches/wake/`). `Rows::attempts` gives the steps
of a transaction to the caller, so the loop is in plain sight, and the writes are a function that cannot wait.

| Next | Needs |
|---|---|
| replicas | a variant of `ComputeMode`; the compiler then lists each `match` on it. Rows and logins hold a mode as an optional LSN, and need a second field |
| roles' passwords | a field of `LoginPolicy` |
| sizes and settings | a field of `ComputeConfig` |
| splitting | `ShardMap`, from which a compute's lineage already takes its count |
| a start before the commit | `record_fork` has the whole plan before it commits, and `launch::beside` already runs reads meanwhile |

`spec.rs` takes `LoginPolicy` and `ComputeConfig` apart field by field, so a new field does not compile until the host is told of it.

## Options that lost

| Option | Why not |
|---|---|
| Ask for the head once, and keep it over all attempts | A head holds only for the row of the timeline that it was asked with. A wrong guess of that row is the usual reason for a second attempt, so the head is a fact like the rows, and is read again with them |
| Read the facts, and then read the rows again in a closure | It is the same loop, but a wrong guess costs one more round trip to etcd |
| Count placed work only after the commit | A burst of forks is planned within one commit's time, so all would choose the same host. The count is made with the plan, and taken back if that is not committed |
| Make the ancestors and the routes facts | A login has no other wait to hide them behind. They decide nothing, so they are read beside the commit |
| Nest the plan's parts in `ComputeSpec` | Hosts of 0.3 read the flat message. `#[serde(flatten)]` would hide its fields from the test that pins the layout |
| Replace the host's `wal::Role` by the mode | It holds the elected writer, or the fallback when acceptors are full. It is a result of the mode, and not a copy |

A wake has two pure functions and not one. The evidence for a new compute can take seconds (a proof that a timeline is unwritten, or the witnesses' word on an
undelete), and a request that is refused or finds a compute must not wait for it.

## What changed for a client

The counts of round trips in `end_to_end/costs` are the same, and so are the files that pin rows and messages. Two things differ. A request that a later stop has
overtaken is refused before a host is looked for. A read-only login to a tenant over its storage limit gets its running compute from the look-up, without a wake.

Other transactions, such as a reset's, still ask acceptors inside their closures.

## What an answer waits for

`http/confirmation.rs` had three lists of the last segments of URLs, so a new endpoint that ended in `start` would have skipped the witnesses unnoticed. Now a handler returns
`Live(..)` or `Data(..)`, and any other answer is confirmed. The wrappers go around refusals too, since `silt compute stop` must say "not found" while object storage is down.
A refusal from before the handler, such as of an unknown tenant, is now confirmed on every path.

A fork and a drop still note the commit that decided them in a task-local `Decision`. As a returned value it would lose its guard: any later read of a branch or a tenant voids it.
