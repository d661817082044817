# The check of the promises steered round known bugs

**Seen** by reading. An old disk had a round to itself, so a witness was always in reach. Under a wrong clock, which never
reached Postgres, times might be wrong and history go four minutes early. Nothing lost a mount, repeated a
request late, or dropped many files.

**Fix.** The check has [those faults](../../docs/promises.md#the-faults) now, old disks overlap with others, and a wrong clock excuses nothing.

**Test.** On `83129c8`, three old disks with no witness broke promises 1, 3 and 4 within 40 s. A lost mount left
layers missing, and repeated deletions made branches vanish.

**Then.** Its cut from hosts, old catalog and rescue passed on `83129c8`. The cut was short, and no rule asked that branches wake. Only one disk
changed after the backup. The rescue began when all was calm, and page servers had everything. And only one acceptor's machine ever restarted.
Now any may, and the nemesis vouches for those that did, as an operator would. On `83129c8` the new disasters show:

| Disaster | Found |
|---|---|
| `long-cuts` | sessions that another client's login ended, and branches that did not wake |
| `old-catalog` | dead branches, whose WAL three healthy acceptors held |
| `hasty-rescue`, `stalled-survivor` | lost commits |
| `power-cut` | the last two commits lost. That needs a commit in the last 100 ms, which a starved first run lacked |

**Left** to tests of their own. A controller that is paused for over a minute. A fork that opens empty after an old catalog. And a rescue from
former members, or from a page server alone: under load those really lose commits, and the checker allows no loss. CI runs no disaster.
