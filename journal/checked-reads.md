# What an acceptor reads back

[One flipped bit in a key of the index](bugs/flipped-key-hid-a-timeline.md) lost commits. The test that flipped bits "anywhere" had passed all along, because it flipped them only between two starts,
and its store had neither a catalog's mark nor a sleeping timeline. So we listed all that an acceptor reads, and asked of each what checks it, and when.

| What | Before | Now |
|---|---|---|
| The index's pages | checked at the start; later only the values that were found | each page at each read |
| The index, opened anew on a full disk | could go back one checkpoint unnoticed | must have the last one |
| The journal's batches and entries | checked at each read | the same |
| `catalog-mark` | a damaged slot passed for a torn one, and a missing file for an unused one | [two copies, and a file that says it was used](bugs/damaged-mark-gave-the-one-before.md) |
| A held record | went to object storage unchecked | [its seal is checked](bugs/damaged-small-files-of-an-acceptor.md) |
| `cluster-id` | unchecked | has a checksum |
| The ticket | has a checksum, and proves nothing without it | the same |
| A read that fails | damage in the journal, and the node's end elsewhere | [damage everywhere](bugs/bad-sector-kept-an-acceptor-down.md) |
| `nodes.toml` | a hint: the peer refuses a connection that was meant for another name | the same |
| `enrolled`, `rejoined-after-N`, `ballast` | have no contents | the same |
| The boot witness | lies in memory. All but its sequence has a checksum | the same |

## The index

| Option | Why not |
|---|---|
| Put the key under each row's checksum | A row that is not found has no checksum. A damaged count or branch page hides rows too. |
| A second table, or a filter, of the timelines that exist | It costs memory or a lookup for each idle timeline, and covers one table of five. A checkpoint would still copy a damaged page and give it a new checksum. |
| A checksum in each page on the disk | It needs a new format, and no way back. It also passes an earlier version of the same page. |
| Have redb check each read | It has no such option. |
| **A checksum of each page in memory, beneath redb** | Chosen. |

redb checks every page that it can reach as it opens the file, so what is read then is sound, and so is what it writes. Any other page is never read.
The table takes 8 bytes for 4 KiB, which is under a byte for each timeline. A commit touches no page of the index. A checkpoint, or the first use of a sleeping timeline, pays one CRC-32C for each page that it reads or writes.

A read of a page that the table lacks stops the node, and does not give up the disk. It would mean that a new version of redb reads in another way, and that would strike all three acceptors at once.

The index is not scrubbed while the acceptor runs. Damage to the row of a sleeping timeline shows when that is read, or at the next start.

## The floor

With sound checks, no majority ends below a confirmed upload. The floor is for the next mistake of this kind, and for faults beyond the model.

A check of the elected writer's start would come too late, since a majority has then adopted the shorter history for good. So the floor is in the quorum operation, which discards such a win and goes on asking.

A wake reads the floor beside its ancestors. The first version also read it beside every head's quorum round, which added a read of the catalog to each fork of a busy `main`.
But a majority that has just heard a writer answers from memory, and that writer's election had a floor. So only the head of a branch without a live writer reads it, after the round. A timeline that has had no writer needs none.
An upload can overtake a head that is on its way, so a head that seems too low is asked for again with the floor, and only that can fail.

Seals, moves and acceptors' own catch-ups have no floor.
