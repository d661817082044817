# When a written page may be forgotten

## The problem

A primary writes without end, and its disk is finite, so written pages must be dropped and later read
back from storage. But replay does not give back the page that Postgres wrote. Stock Postgres logs
only what recovery needs, and recovery has no running transactions. Neon patches the log to carry
the rest.

Each gap has a test in `crates/silt/tests/end_to_end/compute/scratch_rule.rs`. This is what they show with the rule off:

| Not in the log | Without the rule |
|---|---|
| Command ids | a cursor returns a row inserted after it was opened |
| Speculative-insert tokens | `attempted to kill a non-speculative tuple` |
| B-tree vacuum cycle ids | vacuum misses entries, and an index-only count is wrong |
| Index builds before their end | `unexpected zero page` |
| A sequence's exact value | `nextval` returns 34 after 1 |

## Options

1. Never drop, and restart the compute when it fills. That ends every session on a busy primary.
2. Drop a page when storage has reached the position stamped on it. Rejected on paper: it loses all
   of the above, and visibility-map bits change without a new stamp.
3. Drop a page when every transaction that may have changed it has ended, and storage has all the log
   made by then. The first four gaps matter only while their transaction runs. Sequences stay.

Only the third was built.

## Refinements

- **Readers pin nothing.** The first statement of the rule waited for every transaction, so one
  `pg_dump` would have filled the scratch. Whoever has changed a page holds a lock that readers do
  not, so the keeper asks `pg_locks` for those alone. That includes `VACUUM`, which has no id.
- **The log is flushed, not awaited.** Postgres may leave its last records in memory for a long time.
  The keeper commits an empty logical message, and takes the end of the saved log as the new floor.
- **A bit for each dropped page.** A page comes from storage only if the file had it at the start,
  and no truncation has touched it, or if it was dropped. So a truncated block cannot come back.
- **Half pages.** The kernel writes back 4 KiB at a time. Any write makes the whole page young again,
  and a page whose first half is not in the scratch stays.
- **An unstamped page stays only if it is new.** Otherwise noting hints on a database that was loaded
  without logging would pin all of it.
- **Bursts are kept small.** Shared buffers are at most a quarter of the limit, and the kernel's
  backlog of written pages a sixteenth. Only root can set the latter; for an ordinary user the host
  forces write-back as the log grows. That does not see writes that make no log, so a small scratch
  also gets [a synchronous mount](#an-ordinary-users-backlog).

## What testing found

- `ShareLock` was counted as a writer's, because index builds take it. `pg_amcheck --parent-check`
  takes it too, dirtied every page with hints, and was ended. Index builds have a transaction id
  anyway, so that lock no longer counts.
- At first only log writes were slowed, for fear that the keeper's reads would queue behind delayed
  pages. But a scan writes hints and no log, so nothing slowed it, and with the keeper held up for
  two seconds it overflowed a 32 MiB scratch. Page writes are now delayed too, each by half a second
  at most, so the keeper always gets through.
- A second reading showed that a read-only compute also writes hints, and nothing dropped them. It
  now drops them at once.

With 2 MiB of shared buffers, a target of 256 KiB and the kernel's cache dropped every 100 ms, the
regression suite (221 tests) and the isolation suite (123) pass. In one run 116,685 and 15,415 pages
came back from storage after being dropped. The limit there is 128 MiB, but 256 MiB for the isolation
suite: at 128 MiB its largest transaction was ended, as the rule says it must be.

## An ordinary user's backlog

Run as an ordinary user on four busy cores, three tests with a scratch of 32 MiB lost their compute.
In each, a scan noted hints on more pages than the scratch had room for. The kernel held them back
and then handed them over at once, and pacing delays only the answer to a write that is stored
already.

The first remedy held such a write until the keeper had made room
([patch](scratch-rule-wait-for-room.patch)). It failed 4 runs of 8. We guessed that the keeper's
reads queued behind the held writes, but the kernel's stacks showed its backend inside `close`:
closing a file on this mount waits for all of the file's dirty pages, and those waited for the keeper.

So the backlog must not form. Anyone may mount with `sync`, and then each write waits for the host.
That passed 8 runs of 8. It costs a round trip for each page, so it is used only where the kernel's
own limit, about 0.2% of memory, could be a large part of the scratch.

## What is left

Pages on which a *writing* transaction only notes hints are pinned with the rest, so a transaction
that writes one row and then scans half the limit can be ended. The stamp on such a page is old,
which would tell it apart. But the stamp is in the first half, and the kernel can deliver an old
first half with a new second one, so that shortcut could drop a command id. It was not taken.
