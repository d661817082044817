"""An import of files succeeds although a column's locale is not installed. The table can then not be searched or
written.

Steps: the source's machine has the locale de_DE.utf8, and Silt's has not (the source gets it through LOCPATH). The
database has C.UTF-8, and an indexed column has COLLATE "de_DE". Import the files.
Expected: a refusal that names the locale.
Got: success, and no warning. A look-up and an INSERT fail with "could not create locale".
Cause: only a database's own locale is tried, by starting Postgres in it.
crates/postgres/src/image/reference.rs:53-60 checks the extensions, and nothing checks the collations that are in
use.
Control: the column has the default collation.
"""

from lib.copies import *

if "de_DE.utf8" in subprocess.run(["locale", "-a"], capture_output=True, text=True).stdout:
    unreached("this machine has that locale")
c = Cluster()
locales = tempfile.mkdtemp(prefix="locales-")
os.chmod(locales, 0o755)
atexit.register(shutil.rmtree, locales, ignore_errors=True)
for name, definition in (("de_DE.utf8", "de_DE"), ("C.utf8", "C")):
    subprocess.run(["localedef", "-i", definition, "-f", "UTF-8", f"{locales}/{name}"], check=True)
os.environ["LOCPATH"] = locales
source = Stock(15)
del os.environ["LOCPATH"]
owner, _ = source.shop()
sql(
    owner,
    """CREATE COLLATION "de_DE" (locale = 'de_DE.utf8')""",
    f"""CREATE TABLE people (name text {'' if CONTROL else 'COLLATE "de_DE"'} PRIMARY KEY);
    INSERT INTO people VALUES ('Zoe'), ('Ärger')""",
)

code, printed = silt(c, "tenant", "import", "shop", "--from", owner)
say(printed)
if code and not CONTROL and "de_DE" in printed:
    verdict(False, "")
if code:
    unreached("it failed for another reason")
failed = []
for query in ("SELECT name FROM people WHERE name = 'Zoe'", "INSERT INTO people VALUES ('Ada')"):
    ok, result, _ = attempt(sql, c.url("shop/main"), query)
    say(query + ":", result)
    if not ok:
        failed.append(query)
verdict(failed, "the import has taken a table that cannot be used here")
