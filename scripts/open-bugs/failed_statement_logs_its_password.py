"""A statement that fails is logged with its password, and that log is kept as plain text in object storage.

Steps: run `CREATE ROLE ... PASSWORD` twice, as a repeated migration does, and an `ALTER ROLE` with a misspelt name.
Stop the compute. Look in `silt logs`, the nodes' logs and object storage.
Expected: the errors are logged, and the passwords are not.
Got: both passwords are in `silt logs` and in an object.
Cause: Postgres's `log_min_error_statement` is `error`, and the host saves its log as it is.
Control: the statements that have a password succeed, and another fails.
"""

from lib.faults import *

c = Small()
url = c.tenant("t")
secrets = [uuid.uuid4().hex for _ in range(2)]
create = f"CREATE ROLE reports LOGIN PASSWORD '{secrets[0]}'"
sql(url, create)
if CONTROL:
    sql(url, f"ALTER ROLE reports PASSWORD '{secrets[1]}'")
for statement in ["DROP ROLE reprots"] if CONTROL else [create, f"ALTER ROLE reprots PASSWORD '{secrets[1]}'"]:
    if attempt(sql, url, statement)[0]:
        unreached("a statement did not fail")
c.cli("compute", "stop", "t/main")
time.sleep(3)
log = until(lambda: "reprots" in (text := c.cli("logs", "t/main")) and text, 40) or unreached(
    "the error is not in the log"
)


def holds(folder):
    files = [os.path.join(d, name) for d, _, names in os.walk(f"{c.dir}/{folder}") for name in names]
    return any(
        it.encode() in attempt(lambda: open(path, "rb").read())[1]
        for path in files
        if os.path.isfile(path)
        for it in secrets
    )


places = {
    "`silt logs`": any(it in log for it in secrets),
    "the nodes' logs": holds("logs"),
    "object storage": holds("objects"),
}
verdict(any(places.values()), "a password is in " + " and ".join(name for name, has in places.items() if has))
