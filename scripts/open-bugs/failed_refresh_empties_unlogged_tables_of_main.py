"""A masked refresh that fails with its compute host leaves a `main` that nobody used with empty unlogged tables.

Steps: a masked copy has 1,000 rows in an unlogged table, and `main` is asleep. Refresh it. While the rows are
copied, kill the compute host, and start it again. The refresh fails. Count the rows of `main`.
Expected: 1,000. Got: 0, and the refresh does not say so.
Control: the same with `--keep-earlier-copies`, which does not look at `main`.
Cause: `check_no_stricter` in crates/silt/src/commands/import/logical.rs reads the earlier rules through the URL of
`main`. That starts its writer, which stays up through the load, and whose crash voids the saved rows although it
has changed none.
Fix to try: read the rules through a read-only URL at the head of `main`.
"""

from lib.imports import *

source, c = Stock(version(17)), Small()
sql(source.owner, "create unlogged table prices as select generate_series(1, 1000) as id")
rules = source.rules('[public.prices]\nid = "keep"\n')
command = ["tenant", "import", "shop", "--from", source.reader, "--masking", rules]
c.cli(*command)
COUNT = "select count(*) from prices"
one(c.fork("shop/before"), COUNT) == 1000 or unreached("the first copy lacks the rows")

more = ["--refresh", "--keep-earlier-copies"] if CONTROL else ["--refresh"]
refresh = subprocess.Popen(
    [SILT, *command, *more], env=c.env, stderr=subprocess.PIPE, stdout=subprocess.DEVNULL, text=True
)
any("Copying" in line for line in refresh.stderr) or unreached("the load never began")
os.kill(c.pid("compute-1"), signal.SIGKILL)
c.kill("compute-1")
c.start("compute-1")
say(refresh.stderr.read().strip()[-200:])
refresh.wait() or unreached("the refresh was done before the kill")
rows = until(lambda: sql(c.url("shop/main"), COUNT))[0][0]
say("main has", rows, "rows")
verdict(rows != 1000, "the failed refresh has emptied a table of main")
