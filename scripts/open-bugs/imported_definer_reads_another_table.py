"""After an import of files, a second superuser's SECURITY DEFINER function reads a namesake of its table.

Cause: the function passes to `app`, so `$user` in the search path means another schema.
Control: that role is no superuser.
"""

from lib.copies import *

source, c = Stock(17), Cluster()
owner, _ = source.shop()
sql(
    owner,
    f"""CREATE ROLE dba {"" if CONTROL else "SUPERUSER"}; CREATE SCHEMA AUTHORIZATION dba;
    CREATE TABLE dba.settings AS SELECT 'dba' AS x; ALTER TABLE dba.settings OWNER TO dba;
    CREATE TABLE public.settings AS SELECT 'public' AS x;
    CREATE FUNCTION f() RETURNS text SECURITY DEFINER LANGUAGE sql AS 'TABLE settings';
    ALTER FUNCTION f OWNER TO dba""",
)
code, printed = silt(c, "tenant", "import", "shop", "--from", owner)
if code:
    unreached(printed)
wanted, got = [sql(url, "SELECT f()") for url in (owner, c.url("shop/main"))]
verdict(got != wanted, f"the source answers {wanted}, and the tenant {got}")
