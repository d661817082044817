"""After an import of files nobody but `admin` may use a tablespace of `postgres`, so migrations fail.

Steps: `postgres` owns a tablespace and a partitioned table in it. Import the files. As `app` and as `postgres`, add
the next partition, with no word of a tablespace.
Expected: it works, as in the source.
Got: "permission denied for tablespace fast". With `ALTER DATABASE ... SET default_tablespace`, no table or index
can be made at all.
Cause: crates/postgres/src/image/sql/adopt_database.sql:13-31 does not hand over pg_tablespace, and grants nothing
on it.
Control: the source has granted CREATE on the tablespace to PUBLIC.
"""

from lib.copies import *

source, c = Stock(17), Cluster()
place = source.dir + "/fast"
os.mkdir(place)
os.chown(place, source.user.pw_uid, source.user.pw_gid)
sql(source.url(), f"CREATE TABLESPACE fast LOCATION '{place}'", "CREATE DATABASE shop")
if CONTROL:
    sql(source.url(), "GRANT CREATE ON TABLESPACE fast TO PUBLIC")
sql(
    source.url("shop"),
    """
    CREATE TABLE events (year int) PARTITION BY LIST (year) TABLESPACE fast;
    CREATE TABLE events_2027 PARTITION OF events FOR VALUES IN (2027)""",
)
code, printed = silt(c, "tenant", "import", "shop", "--from", source.url("shop"))
if code or "Uploading" not in printed:
    unreached(printed)

copy, refused = c.url("shop/main"), []
for year, role in ((2028, "app"), (2029, "postgres")):
    ok, why, _ = attempt(
        sql, as_role(copy, role), f"CREATE TABLE events_{year} PARTITION OF events FOR VALUES IN ({year})"
    )
    say(role + ":", "it works" if ok else why)
    if not ok:
        refused.append(role)
verdict(refused, "no partition can be added by " + " or ".join(refused))
