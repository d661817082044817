# Work that is in the history and not in the tree

## `449a5076`

CI refused two submissions after `b6066dac`, each over one test that failed by chance. Their own commits were lost, and `449a5076` holds the tree of the later one, `88b94842`.
Journal entries name some of the lost commits, such as `2f0ebad9` and `27b47697`. The fixes and the speed work are in today's tree. The features were taken out, since nobody had tested them from outside and the release only mends.

Each feature is in that one commit, so the table names its files there, without `crates/` and `src/`. Its design is in `git show 449a5076:journal/NAME.md`, and its bugs are in that commit's `journal/bugs`.
`git log --grep 'features out' 449a5076..` lists most of the commits that removed them.

| Feature | Main files | Design | What was measured |
|---|---|---|---|
| Splits of shards | `layers/split.rs`, `pageserver/splits.rs`, `controller/background/split.rs`, `page-client/layout.rs` | `splitting-a-tenant` | [42 GB went from 1 shard to 16](release-0.4-on-separate-machines.md#a-dense-tenant-splits) in 40 to 60 s a step, and from 1 to 8 through 11 kills, with every row right |
| Roles' own passwords | `gateway/role_passwords.rs`, `controller/branches/role_passwords.rs`, `preload/postgres/passwords.rs`, `wire/security/verifier.rs` | `passwords-of-roles` | No timing. An export and an import revived voided passwords |
| Tenants' settings, branches' sizes and idle timeouts | `base/branch_options.rs`, `controller/branches/options.rs`, `compute/postmaster/`, `compute/compute/sleep.rs` | `settings-and-sizes` | Logins under 313 values of settings |
| Live replicas | `compute/wal/replica.rs`, `controller/branches/wake/replica.rs`, `preload/postgres/replica.rs` | `live-replicas` | A lag of 47 / 119 ms at 10,900 records a second, once |
| Logical replication | `postgres/ingest/slots.rs`, `preload/slots.rs`, `compute/wal/decoded.rs` | `logical-replication` | No throughput was measured |
| Reports, and a diff by objects | `postgres/tally/`, `controller/reports/`, `compute/schema/` | `a-forks-report` | Tests only |
| Narrower tokens | `controller/tokens/`, `silt/commands/run/token.rs` | `tokens-that-make-tokens` | Tests only. `pg_stats` showed such a token values that its parent had masked |
| Usage, and a dashboard | `controller/usage/`, `wire/meter.rs`, `deploy/dashboard.json` | `usage` | Tests only. Grafana never opened the dashboard |
| Bisecting, MCP and a plugin for pytest | `silt/commands/bisect.rs`, `silt/commands/mcp/`, `integrations/pytest` | none | Tests only |
| A script for major upgrades | `deploy/upgrade-postgres.sh` | [its bug](bugs/major-upgrade-left-databases-behind.md) | Tests only |
| The forwarder's own answer to `BEGIN` | `preload/session/begins.rs`, `forwarder` | [kept here](the-forwarder-answers-begin.md) | 85 ms of a run's median |

Cluster version 9 and node protocol 14 of that commit were never released. Today's have the same numbers and other contents, so a feature that returns needs a new version.

## `f173feb`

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
