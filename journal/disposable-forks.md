# Disposable forks ask no quorum

This design [was removed after 0.2](every-fork-asks-its-quorum.md).

## The problem

With [one round for each request](one-round-for-each-request.md), every read still waits for a majority of acceptors. A test suite
sends thousands of small requests in a row, so across zones it pays a round trip for each. The roofline is none: stock Postgres asks nobody.

A lease cannot replace the round, because [a machine can freeze with its clocks](bugs/frozen-host-keeps-its-lease.md). But the round only guards
against a successor. A fork that lives for one run has little use for one, since its sessions and its run end with its host anyway.

## The design

The writer of a disposable fork puts a *claim* into the history that its election has a quorum adopt. Every later election copies the claim
from the newest history among its votes. A candidate gives up on meeting one, unless it has been told that the holder has let go.

| Where the claim could live | Why not, or why |
|---|---|
| In the catalog, as the compute's lease | A lease ends unheard when its host is silent, and an old copy of the catalog may never have had it |
| Beside each acceptor's promise, refusing votes | Hand-overs, repairs and the recovery of old disks would each have to learn to copy it. A laggard's stale claim would block elections |
| In the term history | All three already copy and compare histories, and needed no change. Sealing and settling work as before, and pass it on |

A holder lets go by winning one more term, without the claim. It does so as it stops, so a sleeping fork is tied to no host. The same step makes a
fork ordinary while its sessions go on. Otherwise a controller asks the host, or has an operator's word.

**What proves a restart.** A new process under the same name does not, and nor does the same disk: a copy of either may run beside a frozen machine.
The claim names the kernel's boot and a file that the host keeps locked. Whoever holds that lock knows that the earlier process has ended. A reboot
therefore needs an operator, since from inside it looks like a copy. Backends may outlive a killed host briefly, so the new one also waits out their lease.

**Asynchronous commits** were announced by the round that their reply waited for. Keeping that round would have kept a wait for just the
suites that turn `synchronous_commit` off to be fast. Instead, a head that shows a claim always counts as lacking such commits, and the controller has the host flush.

**Deleting, and new passwords,** fence a writer without a successor. They must still end its sessions when its host does not hear of them. So backends are free only for
two seconds after a confirmed heartbeat, and then fall back to rounds. A controller that cannot reach the host waits those two seconds.

## What it gains

Quorum rounds in series, from the test `costs`. It was not timed here.

| | Ordinary | Disposable |
|---|---|---|
| A select | 1 | 0 |
| A transaction | 1 for each statement with data, and 1 to commit | 1 to commit |
| A started fork, to its first answer | 7 | 5 |

## What it costs

- No fail-over. After a reboot or a lost disk, each fork that was awake there waits for `silt node declare-off`, or expires.
- A clean stop takes two more quorum rounds, and a later wake one more.
- A fork of an awake disposable parent takes a call to its host and a second quorum round.
- Each reply of an acceptor to a sole writer carries about 80 bytes more.

## How it is checked

The simulation runs all five kinds of storm with claims, and its oracle fails when anyone is elected above a holder that has not let go. It catches an
election that drops the claim. `compute/thaws/disposable` tries each way to a successor against a paused host whose Postgres still answers.
No real machine was frozen.
