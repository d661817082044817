# An acceptor exits if it starts while the object store is unmounted

**Found by** a model's outside check of the promises, where a restart fell into an outage of a directory store.

**Cause.** A node exits if its first look at the store finds no mark of the cluster, since that mostly means a wrong `--object-store`.
An empty mount point looks the same. An S3 that does not answer does not, and neither does a mount that goes later.

**Open.** Nothing is lost, but the acceptor takes no commits until it is started again. No fix was built. The one to try: stay, and report the
symptom, if this directory has run with this very location before. That needs the location stored beside the cluster's id.
