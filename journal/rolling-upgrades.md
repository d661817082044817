# Nodes drain on SIGTERM, and an operator raises the cluster version

## The problem

Going node by node between two builds without a common protocol failed 53 of 92 runs. Version ranges ended the refusals, but four things remained:

- Stopping a compute host or a gateway ended every session on it. A drained gateway counted as empty at once.
- The cluster version rose by itself within a second of the last node's start, so there was no time in which to go back.
- A draining page server lost its shards before their next owners had downloaded them.
- To know that the next node could go, an operator had to read three figures of each acceptor, which could be the last process's.

## Options

| For | Option | Verdict |
|---|---|---|
| starting a drain | `silt node drain`, restart, `silt node resume` | three steps and a token on each machine, and a reboot skips them. It also moves an acceptor's WAL |
| | **SIGTERM**, announced in heartbeats | chosen: systemd and container runtimes already send it, and the state ends with the process |
| a host's sessions | keep Postgres running through the host's restart | the library inside it would have to talk to two releases, and the host holds each writer's term. Not built |
| | **wait for forks, and stop `main`** | chosen |
| who empties a host | the healer, as before | it inspected and then stopped, so a session that began in between was cut. It waited 10 s to make that rare |
| | **the host** | chosen: it closes an idle fork atomically, so 1 s is enough |
| a gateway's port | close it at once | breaks cancel requests, and the later connections of a run whose driver takes one host |
| | keep it open until no fork has a session | never ends while old URLs are in use |
| | **keep it open for the runs under way**, then close it and wait for the rest | chosen |
| the second build | a Cargo feature | would compile nearly every crate again in CI |
| | a variable that the one binary reads | the "old" program would have the new decoder |
| | **an example that links the same library** and brings its own formats | chosen: it costs one link |

## What went wrong

- A controller first drained until one round of its open requests ended within a second. On an overloaded machine that never happened. The limit is now 30 s, which only imports, exports and the like pass.
- A starting controller raised any older cluster to the oldest version that it supported. A later release would thereby have skipped the operator, so that now stops at version 3.
- With the whole cluster in one scheduler group beside other work, etcd starved and the check's steps took 280 s. Each node now has a session of its own, as under `silt up`.

## Results

`make rolling-upgrade SEED=1`, unoptimised, on 32 cores at a load average above 100: 85 s, 36 restarts of which 13 were kills, 31,586 operations checked, and none of 32 runs failed.
Seed 2 took 80 s, and none of 36 failed. With `SILT_DRAIN_TIMEOUT=0s`, 13 of 18 failed. When the new rows were written before the version rose, the older controller exited.
In the cases that were read from its logs, a `main` ran on the other host about 0.1 to 0.3 s after it had stopped, which includes the client's own pause before it reconnects.
The floor is one clean stop and one start. Starting the successor before a client asks was not built.

## Cost

A gateway takes one lock for each session on a fork. A fork that always has a session holds a drain up for the whole `--drain-timeout`.
A restart moves a page server's active shards, and so downloads those that have no standby.
