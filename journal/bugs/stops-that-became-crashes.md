# A Postgres that could still have saved was ended as a crash

**Found by** a model's review of the known bugs, and a model's outside tests of its leads and of the record of requests.

**Seen.** Unlogged tables were emptied, and sequences skipped, with no fault at all.

| Seen | Cause | Fix |
|---|---|---|
| A host stopped beside a busy statement, and a sequence went from 5 to 34 | Postgres had 3 s to shut down, or a minute with unlogged tables | A stop has no timer |
| Another tenant's login emptied a fork's table | A displaced compute was killed after 1.5 s | It finishes. From then on its place and memory count only against its own tenant |
| So did another tenant's need of disk | The ledger ended the compute | It asks for a clean stop, and counts that scratch as another program's file |
| A host died in a start that had admitted nobody | The checkpoint was appended before Postgres ran | With saved rows, the host holds the start's WAL until Postgres is ready |
| What a restore or a deletion kept had no rows | The writer was killed beside the seal | It stops first, unless its host is silent for 2 s |
| A branch left a broken host without them | It was killed, as after a cancelled start or an ended lease | Each asks for a clean stop |

| Also weighed | Why not |
|---|---|
| Refuse the start until the displaced compute has gone | one statement that ignores signals would keep all other tenants out |
| Kill it if memory is what is short | the reserve usually lasts. If not, the kernel takes it as early as a fork |
| No limit before a seal, or at a host's end | any role could prevent the restore of its branch, or a host's restart. The second was built, and `silt down` hung |

**Cost.** A branch is unreachable for as long as its Postgres will not stop. A start with saved unlogged rows waits one more quorum round in series. A restore, and a deletion
that can be undone, wait for a stop. A host can exceed `--computes-max` by its displaced computes, and its end can take 45 s, or ten minutes with unlogged tables.

**Not covered.** A stop that [stalls past those limits](../../docs/internals/compute.md#a-clean-stop) is still a crash. So is a host's death between the saved checkpoint and the first client, as in Postgres.

**Tests.** `compute/slow_stops`, `a_tenant_that_fills_the_hosts_disk_gives_way_to_its_neighbour`, `a_host_whose_disk_hangs_loses_its_sessions_and_its_branch_moves`.
