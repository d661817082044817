"""A first copy over SQL that is killed leaves an empty tenant. Control: it is not killed."""

from lib.branches import *

c = Small("--pageservers", 1)
source = c.tenant("source")
sql(source, "create table orders as select 1")
load = subprocess.Popen([SILT, "tenant", "import", "shop", "--logical", "--from", source], env=c.env)
until(lambda: attempt(c.api, "GET", "/tenants/shop")[0], step=0.005) or unreached("no tenant")
if not CONTROL:
    load.kill()
load.wait()
time.sleep(5)
is_left = attempt(c.api, "GET", "/tenants/shop")[0]
verdict(is_left and sql(c.url("shop/main"), "select to_regclass('orders')") == [(None,)], "an empty tenant is left")
