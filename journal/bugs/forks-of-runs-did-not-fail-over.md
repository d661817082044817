# The forks of runs did not fail over

**Found by** a model's outside tests of the log and of branches. The first two rows were documented limits.

| Seen | Cause |
|---|---|
| After its host had rebooted or lost its disk, the fork of a `silt run` took no login until `silt node declare-off` | only the same kernel and lock file could free its claim |
| A clone of the host, or a false `declare-off`, allowed stale reads. A deleted fork could be read for 2 s after a thaw | it answered without a quorum |
| A sleeping fork stayed tied to a host that had been drained | its compute had ended without a majority, and nobody tried the release again |
| Keeping a fork just after its WAL had moved took 30 s, ended its sessions and emptied its unlogged tables | news of the members dropped the campaign that releases the claim, and the controller then killed the holder |
| A reset was refused for good, and wiped the fork once its host was back | a silent host gave the same `conflict` before and after the change was recorded |

**Fix.** [No fork is disposable any more](../every-fork-asks-its-quorum.md), which has the other options and the cost. For those that 0.2 has made:

- The controller repeats the release until it succeeds, and kills no holder that runs.
- A host of 0.2 still drops that campaign. So the controller has one acceptor promise a later term, and the holder wins another to defend its own, without the claim.
- A change that is recorded fails as `unavailable`, and says that it will finish.

**Tests.** `compute/thaws/disposable`, where a planted switch makes 0.2's claims, and `upgrades/old_data`. Today's hosts release no claim, so the
release by a running holder was tried only with a script, against the programs of 0.2.
