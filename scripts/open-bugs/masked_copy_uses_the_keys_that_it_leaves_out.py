"""A masked copy says that it leaves a database's custom setting out, but sends it to the cluster and computes with it.

Steps: production has `ALTER DATABASE shop SET app.jwt_secret`, as PostgREST advises, and a materialized view of
signed links. Another has the service's configuration. Make a masked copy, and read both on a fork.
Expected: nothing in the fork that was made with the key. Got: the import prints "Leaving out the setting
app.jwt_secret", and the fork has the key itself, and signatures that production accepts.
Control: the key is in postgresql.conf.
Cause: crates/logical/src/sql/effective_settings.sql takes every stored setting with a dot into the `Environment`,
also when masking, and `for_loading` and `for_queries` in environment.rs send those with each range of rows, index
and refresh. sql/settings.sql also sends the databases' and roles' values to the rehearsal; they stay out only
because Postgres refuses them.
Fix to try: when masking, take all custom settings but the `ANSWER_SETTINGS` out of the `Environment` and the steps
on the client.
"""

from lib.imports import *

KEY = "key-" + uuid.uuid4().hex
source, c = Stock(version(17)), Small()
if CONTROL:
    configure(source, f"app.jwt_secret = '{KEY}'")
else:
    sql(source.owner, f"alter database shop set app.jwt_secret = '{KEY}'")
sql(
    source.owner,
    "create table users (id int primary key, email text); insert into users values (1, 'ada.king@example.com')",
    """create materialized view reset_links as
        select id, md5(id || current_setting('app.jwt_secret', true)) as signature from users""",
    "create materialized view configuration as select current_setting('app.jwt_secret', true) as jwt_secret",
)
rules = source.rules('[public.users]\nid = "keep"\nemail = "hash"\n')
printed = c.cli("tenant", "import", "shop", "--from", source.reader, "--masking", rules)
say(*[line for line in printed.splitlines() if "jwt_secret" in line])
fork, query = c.fork("shop/pr"), "select signature, jwt_secret from reset_links, configuration"
real, got = sql(source.owner, query)[0], sql(fork, query)[0]
say("production has", real, "and the masked fork", got)
verdict(set(real) & set(got), "the fork has production's key, or what was signed with it")
