# A tenant passes its storage limit between uploads

**Open. Found by** a model's review of the promises.

**Seen.** A fork committed 50 MB in 80 s under a limit of 10, and nothing refused it. With an upload after each 5 MB, it was stopped.

**Cause.** The limit counts bytes in object storage. What is written since the last upload is not among them.

**Tried.** No fix.

**Test.** [A script](../../scripts/open-bugs/tenant_passes_its_storage_limit.py), which is expected to fail.
