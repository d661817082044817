# A page server read the acceptors' addresses only once

**Seen.** With no controller, page servers started on empty disks while object storage still had the acceptors' old addresses. They
never learnt the new ones, and a running compute's reads failed.

**Cause.** [The addresses](empty-page-server-needed-a-controller.md) were read once, and replaced none that was known. Acceptors
publish in the background, so after an outage a page server can be first.

**Fix.** Until a controller has listed the nodes, a page server reads them again, and they replace what it had.

**Tests.** `page_servers_with_empty_disks_find_addresses_that_are_published_late`.

**Cost.** A page server that has never reached a controller reads these objects every eight seconds.
