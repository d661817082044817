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

## Cost

A layer that holds the end of a dropped relation and the start of another stays, so small tables free nothing. Nor do pages that were only updated.
Each cleanup of an imported tenant's first timeline reads the directories of its layers that have erasures, and lists the image's manifests.
