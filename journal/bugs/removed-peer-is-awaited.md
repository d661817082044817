# A removed acceptor was awaited for ever

**Seen.** After `silt node remove` of an acceptor, `peers_unheard` stayed at 1 on every other whose machine restarted. The runbook
has operators wait for 0. No branch was affected.

**Cause.** Nodes never forget an address.

**Fix.** The figure leaves out a peer that the controller's latest list lacks. That peer is still greeted, and still counts as unheard
for a timeline that has it as a member.

**Test.** `a_machine_that_restarts_after_a_peer_was_removed_has_heard_all_its_peers`.

**Cost.** None.
