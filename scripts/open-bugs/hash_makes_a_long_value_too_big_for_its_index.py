"""One long value in an indexed column makes every masked copy fail, since its hash does not compress.

Steps: a unique column of URLs. One has 4,000 letters that repeat, which Postgres compresses to fit the index.
Import with the drafted rules, and again with "hide".
Expected: a copy, by either rule.
Got: both fail with "index row size ... exceeds btree version 4 maximum 2704". "hide" hashes such a column too, so
only "keep" or an empty table gets through.
Cause: crates/logical/src/masking/hash.rs:88 permutes a value as a whole, which leaves nothing to compress.
Control: that URL has 2,000 letters.
"""

from lib.sources import *

source, c = Stock(16), Cluster()
owner, reader = source.shop()
sql(
    owner,
    f"""CREATE TABLE links (url text NOT NULL UNIQUE);
    INSERT INTO links VALUES ('https://shop.test/'),
        ('https://shop.test/?' || repeat('item=12&', {250 if CONTROL else 500}))""",
)
drafted, path = c.cli("masking", "draft", "--from", reader), source.dir + "/rules.toml"
if 'url = "hash"' not in drafted:
    unreached(drafted)
for rule in ["hash", "hide"]:
    open(path, "w").write(drafted.replace('url = "hash"', f'url = "{rule}"'))
    code, printed = silt(c, "tenant", "import", "shop", "--from", reader, "--masking", path)
    say(rule, "- exit code", code, printed.splitlines()[-1])
    if not code:
        verdict(sql(c.url("shop/main"), "SELECT count(DISTINCT url) FROM links") != [(2,)], "rows are missing")
    if "index row" not in printed:
        unreached(printed)
verdict(True, "no rule can mask the column")
