# A slow read profile held up every fork's fill

A fill waited up to 500 ms for the stored profile before it fetched any relation, and then cancelled the load. While S3 hung, each fork of a cache that had not loaded one
paid that again, and meanwhile missed the pages that its fill would have brought. It was found by reading the code. A test with a named pipe in the profile's place showed that the load never ended.

The fill now waits 50 ms, about as long as Postgres takes to start. The load goes on beside it, and its pages are fetched when it comes.
Not waiting at all would spend a sleeping tenant's credit on its smallest relations, just before the profile says which are read.
