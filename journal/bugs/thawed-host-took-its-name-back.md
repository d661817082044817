# A host that thawed took its name back from its successor

**Found by** a model's outside test of operators' tools, on 0.2. A frozen host was replaced under its name, and then thawed. Logins failed with "its host does not know it" until it was killed.

**Cause.** The last heartbeat had the name, so its address changed twice a second, and gateways and controllers reached different processes.

**Fix.** A controller remembers the runs that were replaced, refuses their heartbeats while it hears the successor, and logs that once. A run gets the name back if
the successor counts as down, or if another controller has stored it as the holder, which makes controllers agree.

**Not chosen.** Letting the first holder keep the name would delay every restart. Ending the old host would have its supervisor start it again, as a new run.

**Cost.** None. The rule covers only compute hosts.

**Replaced** since, because [a controller that restarts forgets the order](restart-gave-the-name-to-a-thawed-host.md).

**Tests.** `a_host_that_thaws_does_not_take_its_name_back_from_its_successor`, and those in `host_names.rs`.
