# Reading round premature images

Commit `b6066dac` could [store an image that had taken in later records](bugs/cleanup-put-later-records-in-an-image.md). The WAL and the old layers are gone by then,
so the question was what the stored data alone can tell.

## What the damage is

The cleanup rebuilt a page as of a reader X, and stored it at the position p of an earlier record. X is the first kept position from p on, since that is how a cleanup cuts a key's history.
So every read that gets to the image is at X or later, on the branch or on a fork, and has all the records between p and X in its chain. Nothing is lost: they need only be left out.
X is stored nowhere, but a page of a relation carries the LSN of the last record that stamped it.

| Value | Records between p and X | So |
|---|---|---|
| a page of a table or an index | up to its LSN, the image has them; later ones only set the flag "all visible", or entries of a copied BRIN map | leave out those up to its LSN |
| a page of a visibility map, a free-space map or transaction status | they set or clear bits and bytes, so the last one wins | a second replay gives the same contents, and these were never harmed |
| sizes, counters and the like | they have no deltas | not affected |

## Telling such an image

| Rule | Outcome |
|---|---|
| Skip each record at or below the page's LSN, as Postgres's recovery does | A source whose WAL was reset has pages with LSNs in the future, and an unlogged index has made-up ones. Their records would be skipped. |
| Refuse an image whose LSN is beyond its position | It refuses those sound pages too, and recovers nothing. |
| **The LSN is exactly that of a record in the chain, and the image is not an import's** | Chosen. It costs a read one look at the page's header, and a search of at most 128 positions. |

A sound page is mistaken only if `STRATEGY FILE_COPY` copied it from an import with an LSN in the future, and one of the copy's next 64 records on that page ends at exactly that LSN.
A tester [made that happen](../scripts/open-bugs/sound_page_passes_for_premature.py) by padding the WAL.
The layers learn the LSN through `Replay::stamp`, and still know nothing of Postgres. No stored format changes.

## Records that were made for the wrong page

On a real cluster, the second replay failed for all 300 pages of a table, and succeeded for two B-tree leaves, which then had two entries twice. A compute read such a leaf, and inserted into it.
A B-tree's record names its slot by rank, so on the right page it can put the entry in the wrong place, with no error. We had first meant to skip the records and be done.

| The second replay of the whole chain | Means | A read |
|---|---|---|
| fails, or gives the right page | no compute has written to a wrong page | gives the right page |
| gives another page, and no record follows the LSN | the same | gives the right page |
| gives another page of a table, and records follow | they may be meant for it, but a row keeps its slot | replays them on the right page |
| gives another page of an index, and records follow | nothing tells which page they are meant for | fails as damaged, and `REINDEX` ends that |

So an index's page that is read rightly after the upgrade can be refused after its next write. Telling the two kinds of write apart would take a stored position,
for each timeline, from which no old page server has answered. We left that out, since `silt scrub` names the index at once, and rebuilding it loses nothing.

## What follows from it

- Cleanup and ingest make images by the same rule, so they replace a premature one with the right page. They [leave one that could be misread in an index](bugs/cleanup-ended-a-refusal.md). A cleanup that goes round a damaged run makes no image at the end of its part, which may lie before X.
- A compute host's cache may hold the wrong pages, so the format of its saved index has a new number. Each host starts once with an empty cache.
- `silt scrub` reads each image anyway. For one whose LSN is beyond its position, it reads the chain at that LSN, and reports it by the same rule until the relation has left the history.

## What cannot be found

- **A wrong page that was stored as an image again.** If the second replay succeeded, a later cleanup, the cut of a long chain or a copy of the database could store its result, with an LSN that fits its position.
  While the premature image is still there, the scrub names its relation, but reads give the wrong page. Once a cleanup has dropped it, nothing in storage differs from a sound page. `amcheck` can find such a B-tree.
- **What was written because of a wrong answer**, such as an update of a row that an index gave twice. That is sound WAL.
- **A wrong page that a new host has cached from an old page server**, if hosts are upgraded first.
