"""An export and an import on the same cluster silently move a tenant to UTC, so its orders fall on other days.

Steps: the hosts have `--postgres-setting timezone=Asia/Tokyo`, as deployment.md allows. A tenant has an order of
07:00 on 2 March, in Tokyo. Export the tenant, import that directory under another name, and ask both for the
order's day.
Expected: 2 March twice. Got: the new tenant says 1 March. Neither command says a word about the zone. With 0.3,
whose import read no settings, the new tenant had the hosts' zone.
Control: the hosts have no setting.
Cause: crates/postgres/src/directory/export.rs writes ANSWER_DEFAULTS (UTC, `iso, mdy`, English) into the export's
postgresql.conf, whatever the branch ran with. The import takes them for the source's own
(image/settings/stopped.rs) and stores them for all roles, where they outrank the hosts'.
Fix to try: export the values that the branch's hosts give, which hosts could report with their versions of
Postgres. At least keep these three in a file of their own that an import passes over.
"""

from lib.faults import *

ASK = "select placed::date::text from orders"
c = Small(**({} if CONTROL else {"postgres_settings": "timezone=Asia/Tokyo"}))
url = c.tenant("shop", version(15))
sql(url, "create table orders as select timestamptz '2027-03-02 07:00+09' as placed")
said = c.cli("tenant", "export", "shop/main", "--to", c.dir + "/shop.data")
said += c.cli("tenant", "import", "moved", "--from", c.dir + "/shop.data")
before, after = one(url, ASK), one(c.url("moved/main"), ASK)
say("the order's day was", before, "and is", after, "; the commands name the zone:", "zone" in said)
verdict(before != after, "the same query of the same row gives another day")
