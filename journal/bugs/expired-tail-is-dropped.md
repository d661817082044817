# A rescue could go on only by giving up an earlier release's expired tail

**Seen.** By reading. If two disks are lost before the upgrade has uploaded the WAL, the survivor's tail may be impossible to check, and begin before the history window.
The rescue refused until that acceptor was switched off. The only copy of acknowledged commits was then on a disk that had to stay out of the cluster.

**Options.** A branch at the tail's start needs pages that are gone. A branch at the end of the saved WAL would be right for a true tail, but would replay a deposed writer's
records on pages that they were not made for. So the tail's bytes are put in object storage, in the archive's format, before the rescue is recorded. The rescue's note names the object, and the refusal is gone.

**What is left.** No branch shows those commits, and Silt has no tool that reads the object. It lies outside the timeline's folder, so only the tenant's purge deletes it.

**Test.** `a_tail_whose_start_has_expired_is_kept_as_an_object_until_its_tenant_is_purged`.

## Is there a fix?

**None puts those commits on a branch that is known to be right.** Take two runs. In one the survivor's writer wrote all the saved WAL, and its tail goes on from there. In the other it was deposed,
and its successor wrote other records of the same lengths, on the two lost disks alone. The WAL that was ingested is gone,
it left no fingerprint, and the pages from before it have expired. So the tail's overlap cannot be replayed, and there is no WAL to compare it with. Holding each record against the newest pages
can expose some false tails, but proves none true: it cannot show that the successor changed no other page. To join the tail is right in the first run, and corrupts the second.

A tool could still decode the object for an operator to read, or replay it on a branch that is marked as doubtful. Neither was built.
