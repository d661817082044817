"""main has originals, `masked` has none, and a token with --from masked has made the fork `pr`."""

from lib.access import ask, must
from lib.branches import *

B = "/tenants/shop/branches"


def shop(*flags):
    c = Small("--pageservers", 1)
    sql(c.tenant("shop"), "create table users as select 'secret' || n email from generate_series(1, 100) n")
    sql(c.fork("shop/masked"), "update users set email = md5(email)")
    c.cli("compute", "stop", "shop/masked")
    made = json.loads(
        c.cli("--json", "token", "create", "--tenant", "shop", "--forks-only", "--from", "masked", *flags)
    )
    return c, made["secret"]


def originals(url):
    return sql(url, "select count(*) from users where email like 'secret%'")[0][0]
