# An import loses the layers that its timeline has erased

## The problem

An imported image stayed until its tenant was purged. After the only table was dropped, with no history kept and a cleanup run,
all 1.6 GB of one were still stored. A `VACUUM FULL` of a 2 TB import would have doubled its cost for good.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Copy what is still read into the timeline, and delete the image | It rewrites up to 2 TB to free any of it, and all shards must finish first. |
| Free a layer once each of its pages has a later image | Servers cut chains at different places. One that has an older manifest may still replay from the import, at a position that is kept. |
| Keep a freed layer's directory under another name | Scans would work unchanged, but residency and prefetch would go on asking for the blocks. |
| Free a layer whose bounds lie within erasures | Chosen. Erasures come from the WAL, so every server and every shard has the same. No directory of the image is read. |

## What keeps it safe

- The timeline's narrowed retention is confirmed first. Then the image gets its next manifest, by a put that fails if the name is taken. Only then are layers deleted.
- A read now tells the image the position that it came for, and not the fork's. An image that has lost layers refuses earlier positions.
  Otherwise a server with an old view of the timeline and a new one of the image would call a dropped page absent where it existed.
- Cleanup drops an erasure once the parent has no key under it, which freeing makes true. A server with a new view of the timeline and cached copies of the old image
  would then have seen the table again. So the image's manifest lists the freed bounds, and erasures over them stay.
- Opening an image still waits for one request, that for its first manifest. A later one is looked for in the background, and when a layer is missing.

## Small tables

At first a layer stayed unless erasures covered all between its bounds. The keys between two tables are never erased, so 400 dropped tables of 100 MiB together freed nothing.
From cluster version 9 a layer is written again without its erased keys, if they are a fifth of it.

Until then an image never gained a layer, and so whoever had any manifest could delete what that did not list. Now a new layer's name has the number of the manifest that it is meant for,
and only layers up to the deleter's own number go. Only the first shard's owner rewrites, since all shards would do the same work and all but one would lose the race for the manifest.
On a cluster, those 400 tables are now freed. The tests are in `crates/layers/tests/store/imports.rs`, and the model does it too.

## Pages that were only updated

Their copies in the import stay, which wastes at most the import's size. An update is a record that is replayed on the imported page, so the copy is still read until the chain is cut.
After that, freeing it would take two more things. Every reader would have to know that its manifest of the timeline is as new as the one that has the later image.
And a layer holds the pages of all shards, so one owner would have to read the confirmed manifests of all the others. Neither is built.

## Cost

Each cleanup of an imported tenant's first timeline reads the directories of its layers that have erasures, and those of the image's layers that erasures touch, and lists the image's manifests.
