"""An import's copies of pages stay after every row is updated. Control: the table is rewritten."""

from lib.layers import *

ROWS = f"select g, {noise('g')} p from generate_series(1, 100000) g"
source = stock(f"create table big with (fillfactor = 45) as {ROWS}")
c = Cluster(spare_computes=0, cleanup_period="1s")
c.cli("tenant", "import", "t", "--from", source, "--history", "0s")


def imported():
    return sum(map(os.path.getsize, glob.glob(c.dir + "/objects/images/*/layers/*"))) >> 20


before = imported()
sql(c.url("t/main"), "update big set p = ''", "vacuum full big" if CONTROL else "vacuum big")
c.do("t/main", "compute/stop")
freed = until(lambda: c.cli("branch", "cleanup", "t/main") and imported() < before - 60, 30)
verdict(not freed, f"the import still takes {imported()} MiB of {before}")
