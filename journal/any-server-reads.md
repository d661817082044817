# Any page server reads, and one writes

This entry was written after the fact, from the code and from other entries' measurements. Only the
chosen design was built.

## The problem

When a page server dies, every awake tenant on it stops reading, and the goal is that they read again
within five seconds. Neon has published an incident in which moving 17,037 projects off a dead server
by hand took up to two hours. A server may also only seem dead, and go on uploading and deleting.

## Options

| Design | Against it |
|---|---|
| A shard is attached to one server, which alone reads and writes it | no read is answered until a controller has noticed, written the catalog and attached the shard elsewhere. Reads would depend on both |
| The same, with a second server that keeps warm copies, as in Neon | a second cache for tenants that are mostly idle, and a controller still has to switch |
| **Anyone reads; only uploading and deleting need an owner** | a second reader ingests the same log again, with cold caches |

The last is safe because a read names its position, layers never change, and the log after the newest
manifest is still with the acceptors or in object storage. For the owner we took Neon's generations as
they are: the number is in every object's name, and nothing is deleted or trimmed until the catalog has
confirmed it.

## How it came out

- A query waited [about a second](leaving-a-page-server.md#measured) for a frozen owner, and 12 to 39 ms
  for a killed one. Giving 20,028 shards new owners [took 22 s](idle-fleet.md#the-rest), which no read
  waited for.
- The price turned up at once: a client must [tell a frozen server from a busy one](leaving-a-page-server.md),
  or a restart puts its load on all the others.
- One gain came later. Spreading a popular tenant's reads needed [one new call](balancing-by-work.md),
  and took the gain from doubling the cluster from 1.08 to 1.89 times.
- One generation for all of a tenant's timelines [was a mistake at first](reusing-a-generation.md), and so
  was trusting [an owner that saw no manifest](review-of-history.md).
