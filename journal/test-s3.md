# An S3 server that fault tests can trust

Tests of power loss and of fencing need two things of object storage: an acknowledged put is on disk,
and of racing conditional creations exactly one wins.

| Option | Why not, or why |
|---|---|
| `s3s-fs` as it is | It never flushes, and its conditional put checks and then writes. Its source also shows that every listing walks the whole bucket, which 40,000 tenants would make the slowest part of a test. |
| `s3s-fs` behind a lock and a flush | Mends the first two and not the third. Not built. |
| The `s3s` protocol layer over `object_store`'s local files | **Chosen.** Signatures, XML and ranges come from a library, and flushing and atomic creation from the code that a one-machine cluster already trusts. It has six calls. |

Objects stay ordinary files in the same place, so tests that damage or count them run unchanged on
both kinds of storage. The price is that the two share `object_store`'s file code, and that nothing
here shows how Amazon's S3 behaves: its latency, its throttling, or the 409 that it can give to
racing conditional puts.

The first run of all 124 end-to-end tests on etcd, S3 and two controllers failed ten. Nine assumed
one controller, mostly by using the list of URLs as one URL. The tenth, a scratch filled by hint
bits, had nothing to do with where things are stored, and had been found and fixed meanwhile.
