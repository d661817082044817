# `silt up` returned before the controller had heard its nodes serve

On a machine with a load of over 100, an upgrade check connected right after `silt up`. For 0.4 s, eleven connections failed with "no compute host is up".
All later ones worked.

`silt up` waited until each process served and the controller did not list it as down. But a node whose last heartbeat came before it served
is listed as starting, and gets no work. Of 99 further starts under that load, two returned with a node still starting.
The failed run's logs were not kept, so this cause is inferred. A host that was starved until it counted as down would give the same error.

The command now waits for starting nodes too. Having every wake wait for a starting host was not tried: it would delay the error when a host never serves.
The cost is at most one more heartbeat. `up_waits_until_the_controller_has_heard_every_node_serve` holds it.
