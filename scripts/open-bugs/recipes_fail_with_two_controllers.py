"""docs/start.md and examples/README.md take `silt status --json | jq -r .url` for one URL. With two controllers it is
a list. Control: one.
"""

from lib.console import *

c = Small("--controllers", 1 if CONTROL else 2, etcd=etcd(1))
c.tenant("shop")
api = json.loads(c.cli("status", "--json"))["url"]
r = subprocess.run(
    [
        "curl",
        "--noproxy",
        "*",
        "-fsS",
        api + "/v1/tenants/shop/branches",
        "-H",
        "Authorization: Bearer " + c.token,
        "--json",
        '{"name": "pr-8"}',
    ],
    capture_output=True,
    text=True,
)
verdict(r.returncode, r.stderr)
