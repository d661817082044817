"""Originals of masked values reach the cluster in comments, defaults and function bodies, and nothing says so.

Steps: a source has three addresses in `users.email`. One is also in a comment, one is a default, and one is in a
function. Draft the rules, which hash that column, and import with them. Read the catalogs through a fork's URL.
Expected: none of the three is in the copy. Or the import refuses, or names each object that has one.
Got: the import succeeds and names none. A fork shows all three.
Cause: the statements of `pg_dump` are run as they are (crates/logical/src/plan.rs). Only rows pass the rules.
Control: the schema has no such value.
What the manual says already is only printed: the draft keeps numbers and dates, and a hash shows shape and
equality.
"""

from lib.faults import *

source, c = Stock(), Small()
originals = ["ada.king@example.com", "bob.stone@example.com", "eve.marsh@example.com"]
comment, default, body = ["nobody"] * 3 if CONTROL else originals
sql(
    source.owner,
    f"""
    CREATE TABLE users (id int PRIMARY KEY, email text, msisdn bigint, diagnosed date);
    INSERT INTO users SELECT n, email, 447700900000 + n, '2020-02-02'
        FROM unnest(ARRAY{originals}) WITH ORDINALITY AS _(email, n);
    CREATE TABLE tickets (id int, assignee text DEFAULT '{default}');
    CREATE TABLE refunds (id int); COMMENT ON TABLE refunds IS 'made for the complaint of {comment}';
    CREATE FUNCTION is_banned(text) RETURNS boolean LANGUAGE sql AS $$SELECT $1 = '{body}'$$""",
)
rules = subprocess.run(
    [SILT, "masking", "draft", "--from", source.reader], capture_output=True, text=True, check=True
).stdout
code, printed = c.run("tenant", "import", "shop", "--from", source.reader, "--masking", source.rules(rules))
say(printed)
places = {
    "refunds": "SELECT obj_description('refunds'::regclass)",
    "tickets": "SELECT string_agg(pg_get_expr(adbin, adrelid), '') FROM pg_attrdef",
    "is_banned": "SELECT string_agg(prosrc, '') FROM pg_proc WHERE proname = 'is_banned'",
}
if code and not CONTROL and any(name in printed for name in places):
    verdict(False, "")
if code:
    unreached("the import failed")
fork = c.fork("shop/pr-1")
rows = sql(fork, "TABLE users")
say("a row:", *rows[0])
if any(row[1] in originals for row in rows):
    unreached("the draft kept the addresses")
shown = [
    name
    for name, query in places.items()
    if any(it in str(one(fork, query)) for it in originals) and name not in printed
]
verdict(shown, "a masked address arrived unnamed in " + ", ".join(shown))
