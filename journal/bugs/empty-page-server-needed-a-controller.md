# A page server with an empty disk needed a controller

**Seen.** With the controller down, both page servers restarted on empty disks. A running compute's reads failed.

**Cause.** A read names its acceptors but not their addresses, which only controllers and the file `nodes.toml` had.

**Fix.** Each acceptor puts its address in object storage when it starts. A starting page server takes from there those that it
lacks. Nothing is taken from a compute.

**Test.** `page_servers_with_empty_disks_find_the_acceptors_without_a_controller`.

**Cost.** One small object for each acceptor, `acceptors/<name>`, which stays after the acceptor is removed.
