# After an old catalog was accepted, a written fork opened empty

**Seen.** A fork had its first writer after the backup, on acceptors that were new or then lost. It opened without its
commits, even uploaded ones, and its next commit reused their LSNs.

**Cause.** "No acceptor that I know has heard of it" was taken for "never written".

**Fix.** Before a timeline's first writer starts, its membership is put in object storage, under `first-members/`. A
restored catalog starts its search there, and waits for those acceptors. For timelines of earlier releases it looks for
layers and archived WAL. A rescue has each shard's owner confirm the newest manifest first.

**Tests.** `a_fork_waits_for_acceptors_that_the_old_catalog_has_never_heard_of`,
`a_fork_whose_acceptors_are_all_lost_is_rescued_with_what_it_had_uploaded`.

**Cost.** One small put before a branch's first compute starts, and a deletion at its end. So no branch gets its *first*
writer while object storage is down. Each later start waits for one acceptor's answer.
