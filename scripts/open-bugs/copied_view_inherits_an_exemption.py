"""In a copy, a view over a table with forced row security shows every tenant's rows.

The view is an ordinary `admin`'s (`app`: an ordinary `app`'s, beside an `admin` that owns a table), and `postgres` owns
any SECURITY DEFINER function. Control: that function is SECURITY INVOKER."""

from lib.copies import *

source, c = Stock(17), Cluster("--pageservers", 1)
owner, _ = source.shop()
role = "app" if "app" in sys.argv else "admin"
sql(owner, f"""CREATE ROLE admin; CREATE ROLE web LOGIN; {"CREATE ROLE app LOGIN;" * (role == "app")}
    CREATE TABLE migrations (); ALTER TABLE migrations OWNER TO admin;
    CREATE TABLE notes (who text); INSERT INTO notes VALUES ('web'), ('other');
    CREATE POLICY own ON notes USING (who = current_user);
    ALTER TABLE notes OWNER TO {role}, ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
    CREATE VIEW my_notes AS TABLE notes; ALTER VIEW my_notes OWNER TO {role}; GRANT SELECT ON my_notes TO web;
    CREATE FUNCTION unrelated() RETURNS int SECURITY {"INVOKER" if CONTROL else "DEFINER"} RETURN 1""")
code, printed = silt(c, "tenant", "import", "shop", "--from", owner, "--logical")
say(printed)
if code:
    sys.exit(0 if "my_notes" in printed else 2)
there, here = (sql(it, "TABLE my_notes") for it in (source.url("shop", "web"), as_role(c.url("shop/main"), "web")))
verdict(here != there, f"web reads {there} in the source, and {here} in the copy")
