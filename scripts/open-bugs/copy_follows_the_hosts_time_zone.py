"""A copy over SQL does not store a setting that the compute host happens to share, so its answers later move with the
host's.

Steps: the source has `timezone = 'UTC'`, as hosted servers do. Copy it. Later the operator gives the hosts
`--postgres-setting timezone=Asia/Tokyo`, for other tenants. Ask the copy for the day of an order.
Expected: 1 March, as at the source and after an import of files. Got: 2 March.
Control: the source spells its zone `Etc/UTC`.
Cause: `Environment::steps` in crates/logical/src/environment.rs stores a value only if it `IS DISTINCT FROM` the
`reset_val` of the one compute that loads the copy.
Fix to try: always store them, as crates/postgres/src/image/settings/store.sql does.
"""

from lib.imports import *

source, c = Stock(version(17)), Small()
configure(source, f"timezone = '{'Etc/UTC' if CONTROL else 'UTC'}'")
sql(source.owner, "create table orders as select timestamptz '2027-03-01 22:00+00' as placed")
bring(c, source, "copy")
QUERY = "select placed::date::text from orders"
differences(c, source, ["copy"], "postgres", QUERY) and unreached("the copy differs at once")
c.cli("down")
c.env["SILT_POSTGRES_SETTINGS"] = "timezone=Asia/Tokyo"
c.cli("up", "--detach")
c.refresh()
verdict(differences(c, source, ["copy"], "postgres", QUERY), "the same row has another day")
