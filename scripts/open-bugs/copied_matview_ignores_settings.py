"""A copy over SQL fills materialized views before the database has its settings, so they hold other rows.

Steps: a source with `ALTER DATABASE shop SET timezone = 'Asia/Tokyo'` and a German text search. One view sums
orders by day, one holds to_tsvector(title). Both are fresh. Import, with no masking.
Expected: the views have the source's rows, which are also what a REFRESH in the copy gives.
Got: the import succeeds and names nothing. The days are those of UTC, so every sum is wrong, and a search finds
nothing. The copy does have both settings, and a REFRESH there gives the source's rows.
Cause: crates/logical/src/load.rs:201 refreshes the views in the load's own session, and the settings come at line
205 (Phase::Settings, crates/logical/src/plan.rs:97-100). The statement at plan.rs:257 resets only search_path.
Control: the database has no settings.
"""

from lib.copies import *

source, c = Stock(17), Cluster()
owner, reader = source.shop()
if not CONTROL:
    sql(
        owner,
        "ALTER DATABASE shop SET timezone = 'Asia/Tokyo'",
        "ALTER DATABASE shop SET default_text_search_config = 'german'",
    )
sql(
    owner,
    """
    CREATE TABLE orders (id int PRIMARY KEY, at timestamptz, amount int, title text);
    INSERT INTO orders SELECT n, timestamptz '2026-03-01' + n * interval '1 hour', n, 'Alte Häuser'
        FROM generate_series(0, 47) n;
    CREATE MATERIALIZED VIEW daily AS SELECT at::date AS day, sum(amount) FROM orders GROUP BY 1;
    CREATE MATERIALIZED VIEW search AS SELECT id, to_tsvector(title) AS words FROM orders""",
)

code, printed = silt(c, "tenant", "import", "shop", "--from", reader)
say(printed)
if code:
    unreached("the import failed")


def look(url):
    return (
        sql(url, "SELECT day::text, sum FROM daily ORDER BY 1"),
        sql(url, "SELECT count(*) FROM search WHERE words @@ plainto_tsquery('Häuser')"),
    )


copy = c.url("shop/main")
there, here = look(owner), look(copy)
sql(copy, "REFRESH MATERIALIZED VIEW daily", "REFRESH MATERIALIZED VIEW search")
again = look(copy)
say("source:         ", there)
say("copy:           ", here)
say("copy, refreshed:", again)
if again != there:
    unreached("a refresh in the copy does not give the source's rows")
verdict(here != there, "the copy's materialized views have other rows than the source's")
