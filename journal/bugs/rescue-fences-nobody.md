# A rescue left the old writer committing

**Seen.** A host and an acceptor were only cut off from the controller. After the rescue the old writer went on committing,
on that acceptor and the survivor, beside the new one. Those commits were thrown away.

**Cause.** A rescue only wrote a row. A seal needs a majority before it changes any acceptor.

**Fix.** Before it chooses the end, a rescue bars new writers, has every host end its own, and seals each acceptor that it
reaches with the new request `Fence`. That adopts no term, which would outrank the lost disks if they came back. A silent
host or member makes it refuse, unless the operator names that node in `--switched-off`.

**Tests.** `a_rescue_fences_the_survivor_and_takes_no_silence_for_a_dead_writer`, and the transcript `fence`.

**Cost.** A new kind of record in an acceptor's journal. An operator who names a majority of acceptors and the host falsely
still gets two writers, until a controller reaches that host or [those acceptors](rescue-forgets-silent-members.md).
