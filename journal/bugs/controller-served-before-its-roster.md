# A controller that had just started knew no hosts

**Seen.** Once, on a busy machine, `a_controller_that_has_lost_its_catalog_stops_before_it_discards_a_log` failed: a connection right after
the controller's start was refused with "no compute host is up", although one was.

**Cause.** The controller opened the catalog to requests first, and read the nodes from it in the background. In between, every node that had
sent no heartbeat yet passed for gone. So a wake found no host, and a healthy compute's host counted as lost.

**Fix.** The nodes are read before the catalog is opened.

**Test.** `a_controller_knows_the_hosts_as_soon_as_it_may_use_the_catalog`, which fails with `SILT_PLANTED_BUG=catalog-opens-before-the-roster`.

**Cost.** One more read of the catalog at a start.

**Held.** The end-to-end tests of replicas, backups, old catalogs and crashes. By reading, a failed read keeps the catalog closed and is tried again.
