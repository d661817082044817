"""A copy over SQL fails if the acceptors stall for twenty seconds, as on a starved machine.

Steps: pause two acceptors while rows are loaded, and resume them.
Expected: the copy takes longer. Got: "no majority of acceptors for 10s".
Cause: a compute gives up after ten seconds without a majority, and a load opens no session again.
Control: the pause lasts three seconds.
"""

import threading
import time

from lib.copies import *

source, c = Stock(17), Cluster()
owner, reader = source.shop()
sql(
    owner,
    """CREATE TABLE slow (id int CHECK (current_user = 'postgres' OR pg_sleep(1) IS NOT NULL));
    INSERT INTO slow SELECT generate_series(1, 10)""",
)


def is_loading() -> bool:
    names = [it["name"] for it in c.api("GET", "/tenants/shop/branches")["items"] if it["name"] != "main"]
    url = c.url("shop/" + names[0]).replace("/app?", "/postgres?").removesuffix("/app")
    return bool(sql(url if "?" in url else url + "/postgres", "SELECT 1 FROM pg_stat_progress_copy"))


def stall() -> None:
    while attempt(is_loading)[1] is not True:
        time.sleep(0.2)
    each(c.pause, ["acceptor-1", "acceptor-2"])
    time.sleep(3 if CONTROL else 20)
    each(c.resume, ["acceptor-1", "acceptor-2"])


threading.Thread(target=stall, daemon=True).start()
verdict(*silt(c, "tenant", "import", "shop", "--from", reader))
