# A neighbour in etcd stopped snapshots and upgrades

**Found by** a model's outside test of the operator's tools.

**Showed** when two clusters shared one etcd, in `silt/` and `silt/staging/`. The first got no more snapshots, called all members of etcd damaged, and could not be upgraded.

**Cause.** A scan of the whole catalog met the neighbour's rows, whose checksums cover a shorter key.

**Fix.** A row that fails its checksum is passed over only if the checksum is right for another split of its key into namespace and name. That proves it another catalog's, so
damage is still seen. It is done where replies are read, so snapshots, migrations and a restore's deletions all get it.

**Other ways.** Scanning table by table needs a list of every table of every release, and fails for a namespace that ends in a table's name. A refusal comes too late for clusters that exist.

**Cost.** A scan reads the neighbour's rows too.

**Test.** `catalogs_in_nested_namespaces_see_only_their_own_rows`.
