# Acceptors date the WAL

## The problem

A time was looked up by the times in commit records, which come from the compute host's clock. Four mechanisms doubted those: controllers
compared hosts' clocks, the host noted its error in each commit, ingest watched for commits out of order, and restores measured how far their
commits overran. They still left [an error of 0.25 s](bugs/small-clock-error.md) and [a month of refusals](bugs/fast-commit-refuses-a-month.md),
and each commit paid [a second round trip](bugs/frozen-host-misdates-a-commit.md).

## Options

Only the last was built. The others were set aside by reasoning.

| Option | Verdict |
|---|---|
| The writer logs its quorum's stamps as WAL records | Postgres owns every LSN while it runs, so there is no room for a record. |
| The host writes the acceptors' time into the commit record | It must guess before it sends, and a frozen host guesses wrong. A fork of the head would also lack the correction. |
| The writer sends dates beside the WAL, with its next append | They need their own way through resending, catch-up, archives and ingest, and a second rule for the tail of a dead writer. Ingest would no longer be a function of the WAL. |
| Each acceptor uploads its own stamps | Three objects for each upload, and every lookup merges them again. |
| **Acceptors keep their stamps, and whoever needs dates merges them** | Chosen. The writer has no part, so a dead, frozen or hostile one is no special case, and commits may overlap freely. |

## Wrong guesses about the rule

- **The median of three stamps is not enough.** If one clock is fast, the median is the later of the two right ones, and that may be a laggard's,
  from after the acknowledgement. A time noted just after a commit would lack it.
- **Stamps alone cannot tell a fast clock from a laggard.** Dropping the outlier fails when the lag is about as long as the error. So each acceptor
  compares its clock with its peers' in the greetings that it sends anyway, and marks its stamps.
- **The earliest confirmed stamp is not enough either.** A machine that was frozen with its clocks still counts itself confirmed when it thaws.
  The median is immune to that, so it is used whenever all three count.
- **A new member's stamps are those of its catch-up.** After all disks are replaced nobody has the real ones, so a hand-over stores the dates first.

Stamps are read back from the journal. A list in the index would be rewritten at each checkpoint, which for small commits is about as many bytes as the WAL.

## Cost

- Nine bytes or so in the journal for each append, and two readings of a clock. A commit loses a round trip.
- For each upload of a timeline: one listing, one put of about five bytes an append, and one more read of the WAL on each acceptor. Trimming needs a majority to answer.
- A lookup lists each ancestor that it passes. Without a majority it cannot date WAL that acceptors still hold: a lone acceptor may have lagged. Page servers used to answer that from memory.

## What is left

- Beside a second fault, an error can be as large as the tolerances: 10 ms if another member lags or is away, and 250 ms for a freeze while one is away.
  If only a fast clock and a laggard are left to ask, a date can be late by the lag, when that is over 250 ms or equals the clock's error.
- After a rescue, times go by the survivor's stamps, and so are late by whatever it lagged. With no survivor and no stored dates, WAL counts as unstamped.
