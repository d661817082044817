# A fork at a time lists only the newest objects of dates

## The problem

A lookup listed the whole of a timeline's `dates/`. A busy primary stores an object for about each 47 MB of WAL, so a week of it makes 40,000 to 110,000, and S3 lists 1,000 at a time, each request after the last.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Bisect the folder by offsets | The answer depends on all summaries: a clock that went back shows only against earlier ones |
| List ranges of LSNs side by side | The wait shrinks, but each fork still makes 100 requests, and the store must list by name |
| Remember the names in the controller | Each controller's first fork still waits for all |
| Merge old objects into larger ones | An object is limited to 100,000 dates, so a week still has thousands. A lookup that raced with the merge would find an object gone, and refuse the time |
| **One object that repeats the older names** | Chosen. The lookup gets the same list as before, so nothing about the meaning of a time changes |

An acceptor extends the index after one in 100 of its stores. The chance that it is then too far behind for one listing is about 1 in 10,000, and the lookup then lists all, as before.
Garbage collection makes it anew from a full listing. A version that lands late may name discarded objects. Their summaries are still true, and their LSNs are no longer kept.

## Gain and cost

With 5,900 objects a lookup takes one limited listing and one read (`a_lookup_lists_only_the_newest_objects_however_many_there_are`). With under 1,000 it takes one listing, as before.
The index still grows with the window, by about 12 bytes for each object, and a lookup reads all of it: about 1.3 MB for that week. Garbage collection still lists the whole folder, in the background.

`silt tenant show` had the same fault, for layers too: it took 10 s at 2 TB. It now passes over the rest of a folder after 1,000 names, and takes the layers' sizes from the manifest, and the number of dates' objects from this index.
That needs a store that lists by name. In a directory, all files are still visited. So are the layers that a split has left in an old shard's folder, which has no manifest.
