# Silent witnesses were dismissed by a clock

**Problem.** A controller could dismiss silent witnesses if it had read the catalog every 4 s, and had waited as long for the others' leases to end. That assumed that no restore
is quicker, and that no machine freezes with its clock. The simulation let 4 s pass in each such restore, and failed without that. One controller has a change confirmed by the witnesses
and stops before its put. etcd goes back. A second controller, which never saw the change, finds the witnesses silent, dismisses them, and object storage confirms the old catalog.
Before there were witnesses, a change that was confirmed before the restore always exposed it.

| Option | Why not |
|---|---|
| A shorter lease | the same hole, and a stall of etcd ends every lease |
| Watch etcd's term and revision | a copy of its disk can reach the same ones |
| Never dismiss silent witnesses | two of any number of acceptors would stop all changes |
| Strike a dead holder from the row once the witnesses have fenced it | a second protocol in two phases, where a new appointment does the same |

**Fix.** The row lists the holders of leases. Each leaves it with a raise, and so only on a catalog that has all of its own raises. Unheard witnesses go once the list is empty.
The lease's duration and its polling are gone, and restores in the simulation take no time. A lease now also outlasts an outage of etcd, which used to stop forks until S3 was back.

A planted bug showed that the check for being listed looked needless: a dead predecessor's entry blocks the dismissal anyway. It is needed when two living controllers have one name, so the simulation has that now.

**Cost.** If a holder and two witnesses fall silent together, changes wait, also on another controller. Nobody who is left can tell that from the case above.
A controller's restart or death ends the appointment, so changes wait for S3 for a second or two, or for as long as fewer than three acceptors are well.

**Left then.** [A put that was held up through a restore](held-put-confirmed-a-lost-change.md).

**The wait has no fix.** The holder and two witnesses can confirm a change that nobody else has heard of, as they must while object storage is down. When all three are silent, the others see the same
whether or not the catalog has since gone back. `changes_go_on_after_a_controller_and_two_witnesses_fell_silent_together` is expected to fail.
