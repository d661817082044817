"""Through JDBC, a copy of a day-first server reads 03/04/2027 as 4 March. The source reads it as 3 April.

Steps: the source has `datestyle = 'iso, dmy'` in postgresql.conf, which initdb writes for most locales of Europe.
Copy it. A Java program, with the URL of `silt run --driver jdbc`, inserts '03/04/2027' into a column of dates.
Expected: 2027-04-03, as on the source. Got: 2027-03-04 is stored, with no error. psql on the same branch stores the
right date, so a check by hand shows nothing. An import of files does the same.
Control: the source is month-first.
Cause: the driver sends `DateStyle=ISO` at the login. That names only the format, and Postgres takes the order of
fields from the server's configuration. It then skips the stored settings, since the client's value outranks them. A
compute's configuration always has `iso, mdy` (ANSWER_DEFAULTS), and the source's value is only stored: for the
database by crates/logical/src/environment.rs, and for all roles by crates/postgres/src/image/settings/store.sql.
Fix to try: give the source's date style to the compute as a value of its configuration. Or have the library apply
the stored one before the startup packet's options. Either must hold for every later value that names only half a
style. Needs Java, and Debian's libpostgresql-jdbc-java.
"""

from lib.faults import *

PROGRAM = """
public class Insert {
    public static void main(String[] url) throws Exception {
        var address = url.length > 0 ? url[0] : System.getenv("DATABASE_URL");
        try (var session = java.sql.DriverManager.getConnection(address)) {
            var rows = session.createStatement()
                .executeQuery("insert into invoices values ('03/04/2027') returning due");
            rows.next();
            System.out.println("stored " + rows.getString(1));
        }
    }
}
"""
source, c = Stock(version(17)), Small()
if not CONTROL:
    source.stop()
    open(source.data + "/postgresql.conf", "a").write("datestyle = 'iso, dmy'\n")
    source.start()
sql(source.owner, "create role app login", "create table invoices (due date)", "alter table invoices owner to app")
c.cli("tenant", "import", "shop", "--from", source.reader, "--logical")

open(c.dir + "/Insert.java", "w").write(PROGRAM)
java = ["java", "-cp", "/usr/share/java/postgresql.jar", c.dir + "/Insert.java"]
at_source = subprocess.run(
    [*java, f"jdbc:postgresql://127.0.0.1:{source.port}/shop?user=app"], capture_output=True, text=True
)
answers = [at_source.stdout + at_source.stderr, c.run("run", "shop/main", "--driver", "jdbc", "--", *java)[1]]
dates = [(re.search(r"stored (\S+)", it) or unreached(it))[1] for it in answers]
say("the source stores", dates[0], "and the copy", dates[1])
verdict(dates[0] != dates[1], "the copy has swapped day and month")
