# A controller's restart gave a name back to a thawed host

**Found by** a model's review of [the first fix](thawed-host-took-its-name-back.md).

**Showed** at 6 of 6 restarts, which ended the successor's sessions. With three controllers restarted in turn, logins hung in 4 of 5 clusters.

**Cause.** Any run that a controller had not heard took the name, and after a restart that is whichever it hears second. Reading found two ways from there to a hang:
a controller kept its connection to the run that had lost the name, and it followed the catalog only if it saw the row change.

**Fix.** The rule is turned round. The holder, which after a restart is the catalog's, keeps the name until it counts as down. A new run need not wait if the holder has
its address, is broken or is stopping. The run that the catalog names always gets the name, unless the controller's own choice is yet to be stored.
A controller connects anew when a node's address changes.

**Cost.** A host that crashes and returns at another address serves only from `--down-after` after the crash.

**Left**, by reading: a controller that hears both runs before it can read the catalog gives the name to the first, and later stores that.

**Tests.** `a_controller_that_restarts_leaves_a_host_s_name_with_its_holder`, `only_a_row_from_after_a_controller_s_choice_of_a_host_undoes_that`.
