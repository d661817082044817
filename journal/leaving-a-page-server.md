# When to give up on a page server

## The problem

Any page server can answer any read, so failover could be a timeout: wait a second, ask the next.
But a healthy server also takes longer than a second, whenever it must first ingest the log up to
the position. From outside, that looks the same as a frozen one. Asking the next server then makes it
open the timeline and ingest the same log, and it will keep following for minutes. A restart of one
page server, after which every awake timeline is behind, would put the whole load on all the others.

## Options

We built only the last. The others were rejected on paper, and have no figures.

- **A short timeout.** It doubles the work exactly when the cluster is short of capacity.
- **A long timeout.** A frozen server then stalls queries for as long as the slowest honest ingest.
- **Let the controller say who is dead.** It needs three seconds of silence, it does not see a
  partition between one compute host and one server, and reads must not depend on it.
- **Have the server reply "still ingesting" now and then.** That needs several replies to one call,
  and still says nothing of whether ingest is moving.
- **Probe.** After 250 ms the client asks the same server how far it has ingested. No answer within
  750 ms means silent. An answer that has not risen for 1.5 s means stuck. A rising one means wait.
  A read that is answered promptly costs nothing extra.

The first server's call is left running when the second is asked, so a wrong suspicion costs work but
never time. A silence is shared by all computes of a host, because most computes live for seconds and
would each pay to discover it. A stall is not shared: it may be one tenant's cold read.

Returning to the owner by a timer would make one query in every period pay for a server that is still
frozen. Instead the owner is sent a copy of a request every two seconds, and the client returns once
it answers one in time.

## Measured

A query on a small table that the compute had not read, just after its page server was frozen or
killed, and then a second such query. The other server had never opened the tenant. Three fresh
clusters for each, on a heavily loaded machine.

| Owner | First query | Second query |
|---|---|---|
| frozen | 1,014, 1,071, 1,023 ms | 1.8, 1.2, 2.1 ms |
| killed | 23, 12, 39 ms | 2.8, 1.5, 3.2 ms |

No query failed. With a large tenant the first query also waits for the other server to ingest
whatever log the owner had not uploaded, which this does not show.

## What it does not handle

A server that needs more than 1.5 s to fetch layers from object storage looks stuck, and a second
server is asked for the same layers. We accept that: at that speed the object store is the suspect,
and a second request is the usual remedy.
