"""An import by a replication role silently loses the custom settings on the server's command line.

Steps: the server runs as `postgres -c app.region=eu`, as is usual in a container. A policy reads that setting.
Import the running server by a role with `REPLICATION` that is no superuser. Read the table.
Expected: the row of `eu`. Got: the row of `us`, the policy's fallback. The import says nothing of custom settings.
Control: the superuser imports.
Cause: `configured_names` in crates/postgres/src/image/settings/running.rs takes the names for complete once it has
read the backup's files, although the role was refused `postmaster.opts`. So it neither searches the definitions nor
warns.
Fix to try: count the names as complete only if the command line was read too.
"""

from lib.imports import *

source, c = Stock(version(17)), Small()
source.stop()
options = f"-p {source.port} -k {source.dir} -c listen_addresses=127.0.0.1 -c fsync=off -c app.region=eu"
source.run("pg_ctl", "start", "-w", "-D", source.data, "-l", source.dir + "/log", "-o", options)
sql(
    source.owner,
    "create role backup login replication; create role web login",
    "create table prices as select unnest('{eu, us}'::text[]) as region; grant select on prices to web",
    "alter table prices enable row level security",
    "create policy here on prices using (region = coalesce(current_setting('app.region', true), 'us'))",
)
printed = c.cli("tenant", "import", "files", "--from", source.url("shop", "postgres" if CONTROL else "backup"))
say("the import speaks of custom settings:", "custom" in printed or "app.region" in printed)
verdict(differences(c, source, ["files"], "web", "table prices"), "the role gets other rows")
