"""Hashing a serial id moves its sequence to the end of its type, so the masked copy takes no more rows.

Steps: hash the ids of a table with `smallserial` and 3,000 rows, and of one with `serial` that has passed 2^30.
Then insert 200 rows into the first, and 200,000 into the second.
Expected: that works, as in the source, which has room for 29,000 and for a billion more. Or the rule is refused.
Got: the import says nothing, and both fail with "nextval: reached maximum value of sequence".
Cause: crates/logical/src/masking/hash.rs:66-70 spreads 1 to 32,767, or all numbers of one bit length, over that
whole range. crates/logical/src/masking/mod.rs:117-123 then sets the sequence to the largest hash.
Control: the ids are kept.
"""

from lib.copies import *

source, c = Stock(17), Cluster()
owner, reader = source.shop()
sql(
    owner,
    """
    CREATE TABLE stores (id smallserial PRIMARY KEY); INSERT INTO stores SELECT FROM generate_series(1, 3000);
    CREATE TABLE orders (id serial PRIMARY KEY); SELECT setval('orders_id_seq', 1100000000);
    INSERT INTO orders SELECT FROM generate_series(1, 100000)""",
)
rules, rule = source.dir + "/masking.toml", "keep" if CONTROL else "hash"
open(rules, "w").write(f'[public.stores]\nid = "{rule}"\n[public.orders]\nid = "{rule}"\n')
code, printed = silt(c, "tenant", "import", "shop", "--from", reader, "--masking", rules)
if code and not CONTROL and ", line " in printed:
    verdict(False, "")
if code:
    unreached(printed)

full = []
for table, rows in (("stores", 200), ("orders", 200_000)):
    ok, why, _ = attempt(sql, c.url("shop/main"), f"INSERT INTO {table} SELECT FROM generate_series(1, {rows})")
    say(table + ":", "it works" if ok else why)
    if not ok:
        full.append(table)
verdict(full, "no room is left in the sequence of " + " and ".join(full))
