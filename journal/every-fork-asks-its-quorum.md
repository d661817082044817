# Every fork asks its quorum

## The problem

[Disposable forks](disposable-forks.md) saved a quorum round for each request, and every `silt run` made one. They paid with promises that runs had before.
A fork [waited for an operator](bugs/forks-of-runs-did-not-fail-over.md) after one reboot, and a clone, a false `declare-off` or a thaw let it answer when it should not.

## Options

| Option | Why not, or why |
|---|---|
| Free a claim once its lease has run out | a machine can freeze with its clocks, and then answers stale reads |
| Take a host on a new kernel or disk for the old one | from inside, that cannot be told from a copy beside a frozen machine |
| Keep the shortcut for those who ask | the faults would stay |
| Remove it | chosen |

Only the last was built. **Release 0.2, commit `59b2372`, is the last with the shortcut.**

## What stays

A host of 0.2 may hold a claim during an upgrade, so elections still yield to one, and the `legacy` modules of `consensus`, `log-client`, `compute` and `controller` ask its holder.
A new claim takes both a controller and a host of 0.2. The leading controller reads all branches every 2 s, less often when there are many, and has each claim released.
It stops for good once the upgrade is finished and none is left.

It never kills a holder that runs. It clears a claim whose holder has ended with a vote that acceptors refuse if they follow a later writer.
A plain election, as in 0.2, could depose a compute that a login had just woken.

A run keeps its [patience with a starved host](bugs/starved-host-loses-its-runs.md), since ending its sessions still only fails it. That now goes by `start` and a time to live of at most an hour.

## The cost

| Quorum rounds in series, from the test `costs` | 0.2 | Now |
|---|---|---|
| A run's select | 0 | 1 |
| A run's transaction | 1 | 1 for each statement with data, and 1 to commit |
| A started fork, to its first answer | 6 | 8 |

It was not timed again. [One earlier pair of runs](timing-the-tail.md) gave a median excess of 318 ms with ordinary forks, and 181 ms with disposable ones.
