# No controller could start while object storage was full

**Seen.** With a store that refuses puts, a controller that restarted served only heartbeats. So no branch woke, and no purge could make room.

**Cause.** It used its catalog only after it had put a new edition, though a listing is all that the check takes.

**Fix.** It goes on as a running controller does whose puts fail: it confirms no change and gives no page server a generation. Until its
start is in object storage it also ends no doubt about a timeline's members, since a second restore would repeat that generation.

**Tests.** `a_controller_starts_on_a_full_store_and_confirms_nothing_until_there_is_room`.

**Cost.** None.

**A store that cannot be listed still keeps a controller waiting, and safety needs that.** The witnesses cannot stand in for it. Those that were dismissed while they were down do not know it,
and confirm a backup of any age that names them; their successors may all be nodes that the backup lacks. A note on the controller's disk comes back with an embedded catalog.
So only object storage tells that backup from a restart, and serving it would open branches with replaced passwords and states.
`scripts/open-bugs/controller_needs_object_storage_to_start.py` shows the wait.
