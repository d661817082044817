# Merges in sections

## The problem

Simulated over a week of a busy primary, `plan::due` makes one merge of 1.9 TB. That was published in one step. It needed its size again in object storage,
started over with each new owner, and held the runs that cleanup waited for.

## Options

| Option | Verdict |
|---|---|
| Limit a merge's size | Runs then grow with the data, and each read visits them all |
| List the half-made run in the manifest, beside its inputs | It survives an owner, but still needs the room and blocks cleanup |
| Fold each section into the oldest run, as cleanup does | **Chosen.** Readers already know such runs, and both now share `transfer.rs` |

A folded merge leaves a large oldest run and small others, so `plan::due` no longer finds it due. Three ways to go on were weighed.

| Option | Verdict |
|---|---|
| Leave it until it is due again | No work is lost, but each interruption leaves up to five runs more, and ingest slows at 40 |
| Recognize it by its shape: an oldest run with versions beyond its end | A cleanup leaves the same shape, so each new owner could rewrite all of history |
| Name its stretch of LSNs in the manifest | **Chosen.** Where to go on needs no record: it is the first key that a newer run still has |

Only runs that this owner has had confirmed are folded. A deposed owner's last uploads may be the last copy of their WAL, and are ingested again run by run, which a folded run forbids.
An adopted manifest's position does not do as proof, since that manifest may be a deposed owner's. With a silent catalog the merge is made whole, because ingest waits for merges.

A section is measured by what it rewrites. By what it stores, a bulk load's merge, which only lists layers again, would put a thousand manifests for nothing.

## What it gains and costs

Counted in `tests/store/long_merges.rs`, with six runs over the same keys in about eight sections:

| | In one step | In sections |
|---|---|---|
| Object storage at the peak, over the data | 2 | under 1.25 |
| Puts by a new owner after three quarters, over the whole merge's | 1 | under 0.5 |
| Cleanup frees its first bytes | after the merge | during it |

Each section puts a manifest, and copies the one layer of each run that reaches over its end: at most 5% more for six runs. No merge of terabytes was run.
