# Forks at an LSN, without object storage

**Problem.** A fork of the past [took about 55 ms longer](from-fork-to-first-answer.md) before its commit than a fork of the head. The guess was the listing of dates in S3, for the branch's `moment`.
That was given up after 20 ms, so it explains no more than that. The fork also read the uploads twice, polled the acceptors twice, and asked a page server where the last record ends.
That server may first have to open the timeline from S3 and ingest its WAL.

**Options.**

- Take the LSN as given, and find the record's end at the first start. Pins, lineages and layers all rely on a timeline starting at a record's end.
- Ask the page server for the last commit's time too. That saves only the listing.
- Ask the acceptors. This was chosen, and needs no new message. Their stamps end where runs of whole records do, and a report also has the commit position and the terms.
  So one answer gives the point, its proof and its time. For an LSN within a run, the controller reads that run and checks its records as the host did.

**Result.** At the end of a run, a fork waits for 6 round trips in a row, where it took 12. That is what a fork of the head takes. Within a run it takes one or two more.
It works with S3 stopped and all page servers paused. It was not timed.

**Cost and what is left.**

- For WAL that is trimmed, only layers know where records end. Such a fork spends a round trip to learn that, and then asks a page server as before. It waits for S3 if the timeline is not open there or the layer is not on its disk.
- Its `moment` is filled in afterwards, with one more commit. Disposable forks go without, since a changed row spoils the guess of the drop that follows.
- The time was one acceptor's stamp, [which could be late](bugs/a-laggard-dated-a-fork.md). It is now the earliest of a majority's.
