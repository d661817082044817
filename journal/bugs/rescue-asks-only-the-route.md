# A rescue asked only three page servers

**Showed** by reading, and then in a test with four page servers: a rescue gave up a commit that a running page server had.

**Cause.** The survey asked the shard's route, which is its owner and two others. A former owner need not be among those, and a rescue
itself moves shards, for one timeline after another.

**Fix.** It asks every page server.

**Test.** `a_rescue_keeps_what_a_page_server_off_the_route_has`.

**Cost.** One call to each page server for each shard of a stranded timeline. Any that is silent is listed as missing, and refuses the rescue until it answers or is down.

**Held**, with real processes: nine branches of two shards on four servers, rescued side by side; a drained holder; uploads that fail; a holder that stalls amid its upload,
which the rescue waits for. One that [stalled beforehand](rescue-gives-up-a-stalled-server.md) was given up. Only the route is told to forget a tenant, which by reading loses nothing.
