# A fork's batch kept the memory that its ancestor needed

**Seen.** The model once said "branch 5 stays unreadable". With small memory, more damaged local files and more failed requests, reads stalled
in 2 of 2,400 histories, on "flushing is behind". Those recovered in the end: the model sends some records as drafts, which wait for no memory.

**Cause.** A batch is inserted, and then its chains are measured, which reads the ancestors. If an ancestor has lost a local layer, it must first ingest
again. It waited for memory, and the fork's memtable could not be flushed without it. Then no timeline of that server could ingest a batch.

**Fix.** When memory is short and a batch cannot be finished, it is dropped, and the rest of the memtable is flushed. No read has seen it.

**Test.** `a_batch_that_waits_for_an_ancestor_leaves_it_memory_to_ingest`.

**Cost.** That batch is inserted again.
