"""After an import of files, rows that name the role `postgres` in a `regrole` column name `silt_admin`.

Steps: a table records its rows' author as a `regrole`, and `postgres` has written two of three. Import the server.
As `postgres`, list the authors, and read a view of one's own rows.
Expected: the source's answers, which a copy over SQL gives. Got: the two rows say `silt_admin`, and the view is
empty. The import prints that the superuser has a new name, but nothing of these columns.
Control: a later superuser has written the rows.
Cause: crates/postgres/src/image/sql/roles/heir.sql gives the name of OID 10 to a new role. owners.sql moves objects
and policies to that, but stored values of `regrole` and `aclitem` still hold the number 10.
Fix to try: find the columns of those types as `pg_upgrade` does. If one has the value 10, update it, or name it and
stop unless `--partial` is given. `silt tenant sanitize` needs the same.
"""

from lib.imports import *

source, c = Stock(version(17)), Small()
author = "dba" if CONTROL else "postgres"
sql(
    source.owner,
    "create role dba superuser login; create role web",
    "create table jobs (id int, author regrole default current_user::text::regrole); insert into jobs values (1,"
    " 'web')",
    "create view my_jobs as select id from jobs where author = current_user::text::regrole",
)
sql(source.url("shop", author), "insert into jobs values (2), (3)")
code, printed = c.run("tenant", "import", "files", "--from", source.owner)
if code:
    "jobs" in printed or unreached(printed)
    verdict(False, "the import stops, and names the column")
queries = ["select id, author::text from jobs order by 1", "select id from my_jobs order by 1"]
verdict(any([differences(c, source, ["files"], author, it) for it in queries]), "the rows name another role")
