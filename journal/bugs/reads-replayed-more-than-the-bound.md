# Reads replayed more records than the promised bound

**Found by** the layers' model, in one of several thousand histories. No answer was wrong.

**Showed** as five records replayed where the model allows four, or eleven where it allows ten. Once [a seed fixed the whole history](../replayable-model.md),
two of 3,000 failed, and each could be traced.

**Causes.** The store cuts a chain at 64 records and promises 128, which leaves room for one miscounted part.

1. A record that is too large for memory stored its deltas unmeasured, in a draft and when a reload carried it over. It also made servers cut
   one chain at different places, since only some of them took the record for large. The first failure had such a delta, and the next cause too.
2. A fork measures its parent's chain in its own server's copy, while another server may upload the parent with other cuts. Each generation can miscount so.
   In the second failure three generations stored four, three and four deltas in a row, with a limit of five.
3. A reader keeps its memtable when it adopts another owner's manifest that goes just as far, and a fork may have measured a deposed owner's manifest. This was found by reading.

**A wrong guess.** We first blamed only large records, and had the model leave them out of its count. That hid the first cause, and did nothing about the second.

**Fix.** A large record's delta is measured, and stored as an image if its chain is full. We had feared an image from a timeline that a reload sets back meanwhile.
So the look-up holds the lock of appends, and fails with `Conflict` unless the open memtable is the same afterwards, just as an append does.

A delta on a version that an ancestor has not uploaded is stored as an image, unless that ancestor is the tenant's first timeline. So only that one can be miscounted.

| Option for the second cause | Why not |
|---|---|
| Cut above every version that any fork wrote | Each fork of a restored branch would store an image for every page that both have changed, however long ago. |
| Have all servers cut at the same places | Cleanup's images would have to record the count that they replace, which is a new format. |

**Open.** The third cause needs two owners who upload the same WAL with different cuts, on top of a miscounted first timeline. To ingest the memtable again would mend only the reader's half,
since a server cannot tell whether a manifest was confirmed. It would also put the last copy of WAL through more steps, for the sake of a read's speed.

**Cost.** One look-up for each delta of a large record. A fork of a fork stores one image for each page that it changes and that its parent had changed since its last upload; we have not timed that.
Forks of a tenant's first timeline pay nothing. Chains that are stored already stay as they are, and read rightly.

**Tests.** `chains.rs` of the layers, whose last test is expected to fail. The model counts every record again.
