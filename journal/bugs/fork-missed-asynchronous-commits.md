# A fork missed asynchronous commits

A seed script set `synchronous_commit=off` and ended. Of 20 forks made 20 ms later, 16 lacked its rows. The commits were still in
Postgres's WAL buffers, and a fork asks only acceptors.

| Option | Why not |
|---|---|
| `wal_writer_delay=1ms` | narrows the window and leaves it open |
| Flush before each reply | the setting would then gain nothing |
| Every fork asks the parent's host | a round trip for all parents, and a wait whenever a host is silent |
| A flag in the catalog | the first such commit would wait for a controller |
| A flag at the acceptors | never clears, so one script would slow all forks until the compute stops |

Every reply already waits for a quorum to confirm the term. The library notes where each asynchronous commit ends, and that round carries
the LSN to the acceptors. A fork's quorum overlaps it. If the LSN is beyond the head, the controller has the host flush, and asks for the head again.
Otherwise nothing is added. The first such commit of a compute is no special case.

- Postgres also commits asynchronously when a transaction wrote only temporary or unlogged tables. The library goes by the setting, so those cost no fork anything.
- Acceptors keep the LSN in memory. One that has just restarted says that it does not know, until it hears the writer or three seconds pass.
- A hand-over does not carry the LSN to new acceptors, and the writer meets them only at its next request. So a move that finds such a commit
  unsaved has the host flush before it finishes.
- A slow flush is not silence. The controller asks the host a second, trivial question meanwhile, and gives up only if that goes unanswered for 750 ms.
  A host that answers and cannot save within five seconds fails the fork.

The fork that meets an unsaved commit pays a catalog read, a backend's start, a commit and a second round to the acceptors. If a reply is ever
allowed to skip the confirmation, that of an asynchronous commit must still wait for it.
