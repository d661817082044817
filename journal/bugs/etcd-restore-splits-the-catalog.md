# The runbook's restore of etcd split it in three

**Seen.** The runbook said `etcdctl snapshot restore FILE`, on each member. That writes to `./default.etcd`, which etcd does not read. Moved into
place, it made three clusters of one member each, and controllers waited because no two agreed.

**Fix.** The runbook gives the whole commands, with the members, the directory and the certificates.

**Test.** By hand, on three members and two controllers, without systemd or `chown`. A current snapshot needed nothing more. An old one was refused until
`--lost-catalog-edition`, and then each branch that it had kept its later commits.
