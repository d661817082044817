"""A superuser copies a database with a subscription. 0.2 names it as left out; the relay does not pass on
`is_superuser`, so pg_dump skips it silently.

Control: a publication.
"""

from lib.clients import *

source = Stock(15)
owner, _ = source.shop()
c = Cluster()
sql(
    owner,
    "create table t (id int)",
    (
        "create publication feed"
        if CONTROL
        else (
            f"create subscription feed connection 'host=127.0.0.1 port={source.port}' publication p with (connect ="
            " false)"
        )
    ),
)
open(c.dir + "/rules.toml", "w").write('[public.t]\nid = "keep"\n')
code, words = silt(c, "tenant", "import", "shop", "--from", owner, "--masking", c.dir + "/rules.toml")
say(words)
if code:
    unreached(words)
verdict("feed" not in words, "left out, and not named")
