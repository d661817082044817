# Trimming waits for no acceptor

This entry was written after the fact, from the code and from other entries' measurements. Only the
chosen design was built.

## The problem

A busy primary writes log without end, and an acceptor may be away for hours. Its peers must not fill
their disks meanwhile, and it should count again soon after it returns. The case that we set is 30 GB
written past a stopped acceptor, with 2 GB of disk on the others and ten seconds to vote again.

## Options

| Log is dropped when | Against it |
|---|---|
| every acceptor has it | the survivors keep all 30 GB, and the laggard copies it all before it counts |
| page servers have ingested it | they keep nothing durable, so the log would then be nowhere |
| it has all been archived in object storage, as well as made into layers, as in Neon | every byte is uploaded twice, and a branch that lives a minute would upload its log |
| **page servers have uploaded its layers, and the catalog has confirmed that** | an acceptor's disk now depends on page servers |

So a laggard skips to where its peers have trimmed, and copies only the tail. The last row's dependence
is cut by archiving, but only under pressure: from 40% of its limit an acceptor moves committed log to
object storage itself. If that fails too, it [slows and then refuses](acceptor-disk.md#sharing-a-disk-that-runs-short)
the heaviest tenant.

## How it came out

With 32 GB missed, no acceptor held more than 304 MB, and commits depended on the laggard
[0.84 s after its start](acceptor-disk.md#30-gb-past-a-stopped-acceptor). Later runs are in
[performance](performance-of-earlier-commits.md).

Having log in two places caused two defects. Members looked for laggards only while they had log on
their own disks, so [once both had archived it, nobody did](review-of-the-log.md#a-laggard-that-nobody-looked-for).
And archived log [was not always discarded](review-of-history.md). Log that is never committed can go
to neither place, and needed [a limit of its own](limits-between-tenants.md#log-that-is-never-committed).
