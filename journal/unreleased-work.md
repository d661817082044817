# Work that is in the history and not in the tree

Commit `f173feb` holds features and speed work that nobody reviewed. The review of correctness was made on the code before it, so
it was merged with `-s ours`, and only fixes of bugs were taken from it, each with a test.

| It holds | |
|---|---|
| Scale | splitting a tenant's shards, a streaming import, batched reads of etcd |
| Postgres | versions 16 to 18, roles' own passwords, lasting settings, server logs, more extensions |
| Disasters | backups of the catalog and `silt rebuild`; scrubs that run by themselves and repair |
| Tools | a Debian package and a container image, `silt mcp`, a pytest plugin, a fuller console |
| Speed | a host's cache that keeps popular tenants, prefetch for index scans, pages sent as differences |

**What it measured.** On separate machines, the p99 of a pull-request run's excess wait fell from 3.3 s to between 0.8 and 1.4 s.
The goal of 250 ms was still missed.

**What it left unexplained.** In one hour of the promise check on 32 cores at loads of 100 to 240, nothing was lost or wrong, but
service did not return after the faults. That was taken for starvation, and not proved to be.

Its `journal/` has the designs and the runs: `git show f173feb:journal/README.md`.
