# Losing a zone left some tenants with no page server to ask

**Seen.** With 5 of 16 page servers in a lost zone, four starts hung for 30 s.

**Cause.** A compute knows three page servers for each shard, and they were chosen with no regard to zones. One that is starting
gets no new routes.

**Fix.** A route spans as many zones as it can.

**Test.** `a_route_spans_three_zones`.

**Cost.** A reader whose owner is silent reads from another zone.
