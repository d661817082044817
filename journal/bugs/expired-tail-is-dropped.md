# A rescue could go on only by giving up an earlier release's expired tail

**Seen.** By reading. If two disks are lost before the upgrade has uploaded the WAL, the survivor's tail may be impossible to check, and begin before the history window.
The rescue refused until that acceptor was switched off. The only copy of acknowledged commits was then on a disk that had to stay out of the cluster.

**Options.** A branch at the tail's start needs pages that are gone. A branch at the end of the saved WAL would be right for a true tail, but would replay a deposed writer's
records on pages that they were not made for. So the tail's bytes are put in object storage, in the archive's format, before the rescue is recorded. The rescue's note names the object, and the refusal is gone.

**What is left.** No branch shows those commits, and Silt has no tool that reads the object. It lies outside the timeline's folder, so only the tenant's purge deletes it.

**Test.** `a_tail_whose_start_has_expired_is_kept_as_an_object_until_its_tenant_is_purged`.
